package localcluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
)

func (c *Cluster) selectNodes(include func(cluster.Node) bool) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node cluster.Node) bool { return !include(node) })
}

func (c *Cluster) getNodesByName(names []string) []cluster.Node {
	return c.selectNodes(func(node cluster.Node) bool { return slices.Contains(names, node.Name) })
}

func (c *Cluster) resolveSite(text string) ([]cluster.Node, error) {
	site, err := strconv.Atoi(text)
	if err != nil || site < 0 || site >= cluster.SiteCount {
		return nil, fmt.Errorf("site is %q, expected 0, 1 or 2: %w", text, object.ErrInvalid)
	}
	return c.selectNodes(func(node cluster.Node) bool { return node.Site == site }), nil
}

// resolveNode draws node:any from the running nodes that no fault names.
func (c *Cluster) resolveNode(s *state, text string) ([]cluster.Node, error) {
	name, site, hasSite := strings.Cut(text, "@")
	if name != "any" {
		node, err := c.GetNode(text)
		return []cluster.Node{node}, err
	}
	candidates := slices.Clone(c.Nodes)
	if hasSite {
		var err error
		candidates, err = c.resolveSite(site)
		if err != nil {
			return nil, err
		}
	}
	candidates = slices.DeleteFunc(candidates, func(node cluster.Node) bool {
		return !s.Processes[node.Name].isAlive() || slices.ContainsFunc(s.Faults, func(fault Fault) bool {
			return !strings.HasPrefix(fault.Target, "link:") && slices.Contains(fault.Nodes, node.Name)
		})
	})
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no running node without a fault matches node:%s: %w", text, object.ErrNotFound)
	}
	return []cluster.Node{candidates[c.Random.IntN(len(candidates))]}, nil
}

func (c *Cluster) resolveLinkEnd(s *state, text string) ([]cluster.Node, error) {
	if _, err := strconv.Atoi(text); err == nil {
		return c.resolveSite(text)
	}
	return c.resolveNode(s, text)
}

// resolveTarget returns the nodes of target and, for a link, those at its other end.
func (c *Cluster) resolveTarget(s *state, target string) (nodes, peers []cluster.Node, err error) {
	kind, value, _ := strings.Cut(target, ":")
	from, to, isPair := strings.Cut(value, "-")
	switch {
	case target == "all":
		nodes = c.Nodes
	case kind == "site":
		nodes, err = c.resolveSite(value)
	case kind == "node":
		nodes, err = c.resolveNode(s, value)
	case kind == "link" && isPair && from != to:
		nodes, err = c.resolveLinkEnd(s, from)
		if err == nil {
			peers, err = c.resolveLinkEnd(s, to)
		}
	default:
		err = fmt.Errorf("target is %q, expected site:I, node:NAME, node:any, node:any@I, link:I-J with I and J different, disk:NODE/I or all: %w", target, object.ErrInvalid)
	}
	return nodes, peers, err
}
