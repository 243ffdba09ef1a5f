package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Dimensions of a plot in SVG user units. report.html.tmpl draws the frame at the same coordinates.
const (
	plotLeft, plotRight = 70.0, 610.0
	plotTop, plotBottom = 24.0, 250.0
)

type point struct{ x, y float64 }

// series is one line. A point whose y is NaN is a gap, and one whose y is infinite is drawn at the top.
type series struct {
	name   string
	points []point
	// hasDots marks each point, for a series of separate measurements.
	hasDots bool
}

// marker is a labeled line across the plot, at a value of one axis.
type marker struct {
	value float64
	label string
}

// plot describes a line chart in data coordinates.
type plot struct {
	title, xLabel, yLabel string
	hasLogarithmicY       bool
	series                []series
	xMarkers, yMarkers    []marker
	// formatX labels an x tick. With it the ticks are at whole numbers.
	formatX func(float64) string
}

// drawing is a plot in SVG coordinates, as the template needs it.
type drawing struct {
	Title, XLabel, YLabel string
	XTicks, YTicks        []axisLabel
	XMarkers, YMarkers    []axisLabel
	Lines                 []drawnLine
}

type axisLabel struct {
	Position float64
	Label    string
	// Row staggers the labels of neighboring markers.
	Row float64
	// IsNearEnd puts the label of a marker on its left.
	IsNearEnd bool
}

type drawnLine struct {
	Name, Path string
	Dots       []drawnDot
}

type drawnDot struct {
	X, Y float64
	// Tooltip gives the point's values.
	Tooltip string
}

// axis maps the values from ticks[0] to the last tick onto the positions from start to end.
type axis struct {
	ticks         []float64
	isLogarithmic bool
	start, end    float64
}

func newAxis(values []float64, isLogarithmic bool, minimumStep, start, end float64) axis {
	lowest, highest := math.Inf(1), 0.0
	for _, value := range values {
		if value > 0 && !math.IsInf(value, 1) {
			lowest, highest = min(lowest, value), max(highest, value)
		}
	}
	if highest == 0 {
		lowest, highest = 1, 1
	}
	result := axis{isLogarithmic: isLogarithmic, start: start, end: end}
	if isLogarithmic {
		factors := []float64{1}
		if highest/lowest < 50 {
			factors = []float64{1, 2, 5}
		}
		for index := 0; len(result.ticks) < 2 || result.getLastTick() < highest; index++ {
			tick := factors[index%len(factors)] * math.Pow10(int(math.Floor(math.Log10(lowest)))+index/len(factors))
			if tick <= lowest {
				result.ticks = result.ticks[:0]
			}
			result.ticks = append(result.ticks, tick)
		}
		return result
	}
	const maxIntervalCount = 7
	decade := math.Pow(10, math.Floor(math.Log10(highest/maxIntervalCount)))
	step := 10 * decade
	for _, factor := range []float64{5, 2, 1} {
		if highest/(factor*decade) <= maxIntervalCount {
			step = factor * decade
		}
	}
	for index := 0.0; len(result.ticks) < 2 || result.getLastTick() < highest; index++ {
		result.ticks = append(result.ticks, index*max(step, minimumStep))
	}
	return result
}

func (a axis) getLastTick() float64 { return a.ticks[len(a.ticks)-1] }

func (a axis) getPosition(value float64) float64 {
	lowest, highest := a.ticks[0], a.getLastTick()
	value = min(max(value, lowest), highest)
	fraction := (value - lowest) / (highest - lowest)
	if a.isLogarithmic {
		fraction = math.Log(value/lowest) / math.Log(highest/lowest)
	}
	return math.Round(10*(a.start+fraction*(a.end-a.start))) / 10
}

func (a axis) layOutTicks(format func(float64) string) (labels []axisLabel) {
	for _, tick := range a.ticks {
		labels = append(labels, axisLabel{Position: a.getPosition(tick), Label: format(tick)})
	}
	return labels
}

// layOutMarkers puts each label into the first row in which it overlaps no other, or else omits it.
func (a axis) layOutMarkers(markers []marker) (labels []axisLabel) {
	const rowCount, rowHeight, characterWidth, margin = 6, 12, 7, 8
	var rowEnds [rowCount]float64
	for _, m := range markers {
		label := axisLabel{Position: a.getPosition(m.value)}
		start, width := label.Position, float64(len(m.label)*characterWidth+margin)
		label.IsNearEnd = start+width > plotRight
		if label.IsNearEnd {
			start -= width
		}
		if row := slices.IndexFunc(rowEnds[:], func(end float64) bool { return end <= start }); row >= 0 {
			label.Label, label.Row, rowEnds[row] = m.label, plotTop+float64(row+1)*rowHeight, start+width
		}
		labels = append(labels, label)
	}
	return labels
}

func (p *plot) draw() drawing {
	var xValues, yValues []float64
	for _, s := range p.series {
		for _, point := range s.points {
			xValues, yValues = append(xValues, point.x), append(yValues, point.y)
		}
	}
	for _, m := range p.yMarkers {
		yValues = append(yValues, m.value)
	}
	formatX, minimumXStep := p.formatX, 1.0
	if formatX == nil {
		formatX, minimumXStep = FormatNumber, 0
	}
	xAxis := newAxis(xValues, false, minimumXStep, plotLeft, plotRight)
	yAxis := newAxis(yValues, p.hasLogarithmicY, 0, plotBottom, plotTop)
	result := drawing{
		Title: p.title, XLabel: p.xLabel, YLabel: p.yLabel,
		XTicks: xAxis.layOutTicks(formatX), YTicks: yAxis.layOutTicks(FormatNumber),
		XMarkers: xAxis.layOutMarkers(p.xMarkers), YMarkers: yAxis.layOutMarkers(p.yMarkers),
	}
	for _, s := range p.series {
		result.Lines = append(result.Lines, s.draw(xAxis, yAxis, formatX))
	}
	return result
}

func (s *series) draw(xAxis, yAxis axis, formatX func(float64) string) drawnLine {
	line := drawnLine{Name: s.name}
	var path strings.Builder
	command := 'M'
	for _, point := range s.points {
		if math.IsNaN(point.y) {
			command = 'M'
			continue
		}
		x, y := xAxis.getPosition(point.x), yAxis.getPosition(point.y)
		fmt.Fprintf(&path, "%c%g %g", command, x, y)
		command = 'L'
		if s.hasDots || len(s.points) == 1 || math.IsInf(point.y, 1) {
			tooltip := fmt.Sprintf("%s at %s: %s", s.name, formatX(point.x), FormatNumber(point.y))
			line.Dots = append(line.Dots, drawnDot{x, y, tooltip})
		}
	}
	line.Path = path.String()
	return line
}
