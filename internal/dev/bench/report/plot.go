package report

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
)

const (
	plotWidth, panelHeight  = 860, 300
	marginLeft, marginRight = 84, 210
	marginTop, marginBottom = 40, 50
)

var (
	seriesColors = []string{"#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9"}
	seriesDashes = []string{"", "6 3", "2 3"}
)

type point struct{ x, y float64 }

type series struct {
	name string
	// points with a NaN y leave a gap.
	points      []point
	color, dash int
}

type marker struct {
	x     float64
	label string
}

// panel is one chart with a linear x axis.
type panel struct {
	title, xLabel, yLabel string
	isLogarithmic         bool
	series                []series
	markers               []marker
}

func getP99(latencies map[string]Latency, class class) float64 {
	if latency := latencies[classes[class].name]; latency.Count > 0 {
		return max(latency.P99, 0.001)
	}
	return math.NaN()
}

// WriteTimelinePlot draws throughput and latency second by second, as SVG.
func WriteTimelinePlot(output io.Writer, r *Report) error {
	newSeries := func(name string, color int, getValue func(*Second) float64) series {
		result := series{name: name, color: color}
		for _, second := range r.Timeline {
			result.points = append(result.points, point{float64(second.Second) + 0.5, getValue(&second)})
		}
		return result
	}
	throughput := panel{title: fmt.Sprintf("%s on %s through %s", r.Workload, r.Store, r.Interface), xLabel: "seconds", yLabel: "per second", series: []series{
		newSeries("succeeded", 0, func(second *Second) float64 { return float64(second.Completed) }),
		newSeries("commits", 2, func(second *Second) float64 { return float64(second.Commits) }),
		newSeries("failed or unknown", 3, func(second *Second) float64 { return float64(second.Failed + second.Unknown) }),
	}}
	for _, fault := range r.Faults {
		throughput.markers = append(throughput.markers, marker{fault.AtSeconds, fault.Action + " " + fault.Target})
		if fault.Heal != nil {
			throughput.markers = append(throughput.markers, marker{fault.Heal.AtSeconds, "undone"})
		}
	}
	latency := panel{title: "Latency by scheduled second", xLabel: "seconds", yLabel: "p99, ms", isLogarithmic: true, markers: throughput.markers}
	for class := range allReads {
		latency.series = append(latency.series, newSeries(classes[class].name, int(class), func(second *Second) float64 { return getP99(second.LatencyMs, class) }))
	}
	return writePanels(output, throughput, latency)
}

// WriteLoadPlot draws p99 latency against offered load, as SVG. Each report adds
// its trials, or itself, to the curves of its store and interface.
func WriteLoadPlot(output io.Writer, reports []*Report) error {
	var labels []string
	trials := map[string][]Trial{}
	for _, r := range reports {
		label := r.Store + " " + r.Interface
		if trials[label] == nil {
			labels = append(labels, label)
		}
		trials[label] = append(trials[label], r.Search...)
		if len(r.Search) == 0 {
			trials[label] = append(trials[label], r.GetTrial())
		}
	}
	chart := panel{title: reports[0].Workload + ": latency against load", xLabel: "offered operations per second", yLabel: "p99, ms", isLogarithmic: true}
	for dash, label := range labels {
		slices.SortFunc(trials[label], func(a, b Trial) int { return cmp.Compare(a.Rate, b.Rate) })
		for class := range allReads {
			curve := series{name: label + " " + classes[class].name, color: int(class), dash: dash}
			for _, trial := range trials[label] {
				curve.points = append(curve.points, point{trial.Rate, getP99(trial.LatencyMs, class)})
			}
			chart.series = append(chart.series, curve)
		}
	}
	return writePanels(output, chart)
}

func writePanels(output io.Writer, panels ...panel) error {
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, panelHeight*len(panels))
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, chart := range panels {
		fmt.Fprintf(&svg, `<g transform="translate(0 %d)">`+"\n", index*panelHeight)
		chart.write(&svg)
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	_, err := svg.WriteTo(output)
	return err
}

// getTicks returns round values from zero, or powers of ten, that span the data.
func getTicks(lowest, highest float64, isLogarithmic bool) (ticks []float64) {
	if isLogarithmic {
		for exponent := math.Floor(math.Log10(lowest)); len(ticks) < 2 || ticks[len(ticks)-1] < highest; exponent++ {
			ticks = append(ticks, math.Pow(10, exponent))
		}
		return ticks
	}
	step := math.Pow(10, math.Floor(math.Log10(highest/8)))
	for _, factor := range []float64{2, 2.5, 2} {
		if highest/step > 8 {
			step *= factor
		}
	}
	for len(ticks) < 2 || ticks[len(ticks)-1] < highest {
		ticks = append(ticks, step*float64(len(ticks)))
	}
	return ticks
}

func writeLabel(svg *bytes.Buffer, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func writeLine(svg *bytes.Buffer, from, to point, attributes string) {
	fmt.Fprintf(svg, `<path d="M%.1f %.1fL%.1f %.1f" %s/>`+"\n", from.x, from.y, to.x, to.y, attributes)
}

func (p panel) write(svg *bytes.Buffer) {
	const left, right, top, bottom = marginLeft, plotWidth - marginRight, marginTop, panelHeight - marginBottom
	p.series = slices.DeleteFunc(slices.Clone(p.series), func(s series) bool {
		return !slices.ContainsFunc(s.points, func(value point) bool { return !math.IsNaN(value.y) })
	})
	maxX, minY, maxY := 1.0, 1.0, 1.0
	for _, s := range p.series {
		for _, value := range s.points {
			if !math.IsNaN(value.y) {
				maxX, minY, maxY = max(maxX, value.x), min(minY, value.y), max(maxY, value.y)
			}
		}
	}
	xTicks, yTicks := getTicks(0, maxX, false), getTicks(minY, maxY, p.isLogarithmic)
	toX := func(x float64) float64 { return left + (right-left)*x/xTicks[len(xTicks)-1] }
	toY := func(y float64) float64 {
		if p.isLogarithmic {
			return bottom - (bottom-top)*math.Log(y/yTicks[0])/math.Log(yTicks[len(yTicks)-1]/yTicks[0])
		}
		return bottom - (bottom-top)*y/yTicks[len(yTicks)-1]
	}
	writeLabel(svg, left, top-18, `font-size="14" font-weight="bold"`, p.title)
	writeLabel(svg, (left+right)/2, bottom+36, `text-anchor="middle"`, p.xLabel)
	writeLabel(svg, -(top+bottom)/2, 14, `text-anchor="middle" transform="rotate(-90)"`, p.yLabel)
	for _, tick := range yTicks {
		writeLine(svg, point{left, toY(tick)}, point{right, toY(tick)}, `stroke="#ddd"`)
		writeLabel(svg, left-6, toY(tick)+4, `text-anchor="end"`, humanize.Commaf(math.Round(tick*1000)/1000))
	}
	for _, tick := range xTicks {
		writeLine(svg, point{toX(tick), bottom}, point{toX(tick), bottom + 4}, `stroke="#888"`)
		writeLabel(svg, toX(tick), bottom+18, `text-anchor="middle"`, humanize.Commaf(math.Round(tick*1000)/1000))
	}
	for index, mark := range p.markers {
		writeLine(svg, point{toX(mark.x), top - 12}, point{toX(mark.x), bottom}, `stroke="#555" stroke-dasharray="4 3"`)
		writeLabel(svg, toX(mark.x)+4, float64(top-3+index%2*14), `fill="#555"`, mark.label)
	}
	for index, s := range p.series {
		color := seriesColors[s.color%len(seriesColors)]
		stroke := fmt.Sprintf(`fill="none" stroke="%s" stroke-width="2" stroke-dasharray="%s"`, color, cmp.Or(seriesDashes[s.dash%len(seriesDashes)], "none"))
		var path bytes.Buffer
		for position, value := range s.points {
			switch {
			case math.IsNaN(value.y):
			case position == 0 || math.IsNaN(s.points[position-1].y):
				fmt.Fprintf(&path, "M%.1f %.1fh1", toX(value.x), toY(value.y))
			default:
				fmt.Fprintf(&path, "L%.1f %.1f", toX(value.x), toY(value.y))
			}
		}
		fmt.Fprintf(svg, `<path d="%s" %s/>`+"\n", path.Bytes(), stroke)
		legendY := float64(top + 16*index)
		writeLine(svg, point{right + 10, legendY}, point{right + 30, legendY}, stroke)
		writeLabel(svg, right+34, legendY+4, `font-size="11"`, s.name)
	}
}
