// Command latencyplot draws the plot of docs/guide/performance.md:
//
//	go run ./tools/latencyplot < docs/images/latency.csv > docs/images/latency.svg
//
// The input has a header and one line per run: the name of a load, its p50 and its p99 in ms. Runs with the same
// name share a row of the plot.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"slices"
	"strconv"
	"text/template"
)

// The logarithmic axis spans minLatencyMs to maxLatencyMs. The other constants are SVG user units.
const (
	minLatencyMs, maxLatencyMs = 0.3, 5000
	axisLeft, axisRight        = 280, 790
	firstRowY, rowHeight       = 48, 28
)

const svgTemplate = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 {{.Height}}"
 font-family="sans-serif" font-size="13" fill="#1f2430">
<rect width="100%" height="100%" fill="white"/>
<text x="280" y="20">Latency in ms, one mark per run:
<tspan fill="#2b7bd6">○ p50</tspan> <tspan fill="#e0701c">● p99</tspan></text>
{{- range .Ticks}}
<path d="M{{.X}} 32V{{$.AxisY}}" stroke="#d0d5dd"/>
<text x="{{.X}}" y="{{$.AxisY}}" dy="16" text-anchor="middle">{{.LatencyMs}}</text>
{{- end}}
{{- range .Rows}}
<g transform="translate(0 {{.Y}})">
<text x="270" dy="4" text-anchor="end">{{html .Name}}</text><path d="M280 0H790" stroke="#eef0f3"/>
{{- range .Runs}}
<circle cx="{{.P50X}}" r="4" fill="none" stroke="#2b7bd6" stroke-width="2"/>
<circle cx="{{.P99X}}" r="4.5" fill="#e0701c" fill-opacity="0.8"/>
{{- end}}
</g>
{{- end}}
</svg>
`

type run struct{ P50X, P99X int }

type row struct {
	Name string
	Y    int
	Runs []run
}

type tick struct{ LatencyMs, X int }

func getPosition(latencyMs float64) int {
	fraction := math.Log(latencyMs/minLatencyMs) / math.Log(maxLatencyMs/minLatencyMs)
	return axisLeft + int(math.Round(fraction*(axisRight-axisLeft)))
}

func parsePosition(text string) (int, error) {
	latencyMs, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(latencyMs) || latencyMs < minLatencyMs || latencyMs > maxLatencyMs {
		return 0, fmt.Errorf("latency is %q, expected a number from %v to %v", text, minLatencyMs, maxLatencyMs)
	}
	return getPosition(latencyMs), nil
}

func readRows(input io.Reader) (rows []row, err error) {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord = 3
	records, err := reader.ReadAll()
	if err != nil {
		return nil, err
	}
	if len(records) < 2 {
		return nil, errors.New("the input has no run after its header")
	}
	for _, record := range records[1:] {
		p50X, p50Error := parsePosition(record[1])
		p99X, p99Error := parsePosition(record[2])
		if err := errors.Join(p50Error, p99Error); err != nil {
			return nil, fmt.Errorf("load %q: %w", record[0], err)
		}
		index := slices.IndexFunc(rows, func(r row) bool { return r.Name == record[0] })
		if index < 0 {
			index = len(rows)
			rows = append(rows, row{Name: record[0], Y: firstRowY + index*rowHeight})
		}
		rows[index].Runs = append(rows[index].Runs, run{p50X, p99X})
	}
	return rows, nil
}

func writePlot(input io.Reader, output io.Writer) error {
	rows, err := readRows(input)
	if err != nil {
		return err
	}
	var ticks []tick
	for _, latencyMs := range []int{1, 3, 10, 30, 100, 300, 1000, 3000} {
		ticks = append(ticks, tick{latencyMs, getPosition(float64(latencyMs))})
	}
	axisY := rows[len(rows)-1].Y + rowHeight/2
	return template.Must(template.New("plot").Parse(svgTemplate)).Execute(output,
		map[string]any{"Rows": rows, "Ticks": ticks, "AxisY": axisY, "Height": axisY + rowHeight})
}

func main() {
	if err := writePlot(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}
