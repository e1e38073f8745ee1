package target

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"

	"tierstore.example/tierstore/internal/base/cluster"
	"tierstore.example/tierstore/internal/base/object"
	"tierstore.example/tierstore/internal/dev/bench"
	"tierstore.example/tierstore/internal/server/admin"
)

// Deployed is a cluster that is known by an administrator's client configuration.
type Deployed struct {
	*administered
	faultCommand string
	random       *rand.Rand
	// chosenNodes are the earlier results of node:any.
	chosenNodes []string
}

// NewDeployed returns the cluster of configPath as a target. It injects a fault
// by running "faultCommand inject ACTION TARGET", and undoes it with "undo".
func NewDeployed(ctx context.Context, configPath, faultCommand string, seed int64, preparation Preparation) (*Deployed, error) {
	connection, err := admin.Connect(ctx, configPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	status, err := admin.GetClusterStatus.Call(ctx, connection, admin.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	var nodes []cluster.Node
	for _, report := range status.Nodes {
		nodes = append(nodes, report.Node)
	}
	base, err := newAdministered(configPath, nodes, preparation)
	return &Deployed{administered: base, faultCommand: faultCommand, random: rand.New(rand.NewPCG(uint64(seed), 0))}, err
}

// resolveTarget replaces node:any by a name, and returns the affected nodes.
func (d *Deployed) resolveTarget(target string) (string, []string) {
	var names []string
	isAny := target == "node:any" || strings.HasPrefix(target, "node:any@")
	for _, node := range d.nodes {
		matches := []string{fmt.Sprint("site:", node.Site), "node:" + node.Name, "node:any", fmt.Sprint("node:any@", node.Site)}
		if slices.Contains(matches, target) && (!isAny || !slices.Contains(d.chosenNodes, node.Name)) {
			names = append(names, node.Name)
		}
	}
	if isAny && len(names) > 0 {
		names = []string{names[d.random.IntN(len(names))]}
		target = "node:" + names[0]
	}
	d.chosenNodes = append(d.chosenNodes, names...)
	return target, names
}

func (d *Deployed) runFaultCommand(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, d.faultCommand, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("run %s %q: %w: %s", d.faultCommand, arguments, err, output)
	}
	return nil
}

// InjectFault implements bench.Target.
func (d *Deployed) InjectFault(ctx context.Context, action, target string) (bench.Fault, error) {
	target, names := d.resolveTarget(target)
	if len(names) == 0 && !strings.HasPrefix(target, "link:") && !strings.HasPrefix(target, "disk:") {
		return bench.Fault{}, fmt.Errorf("no node without a fault matches %s: %w", target, object.ErrNotFound)
	}
	return bench.Fault{
		Nodes: names,
		Undo: func(ctx context.Context) error {
			d.chosenNodes = slices.DeleteFunc(d.chosenNodes, func(name string) bool { return slices.Contains(names, name) })
			return d.runFaultCommand(ctx, "undo", action, target)
		},
		WaitUntilServing: func(ctx context.Context) error { return d.waitUntilServing(ctx, names) },
	}, d.runFaultCommand(ctx, "inject", action, target)
}
