package report

import (
	"fmt"
	"html"
	"io"
	"strings"
)

// WriteHTML writes the report as one self-contained page.
func (report *Report) WriteHTML(writer io.Writer) error {
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		return err
	}
	_, err := fmt.Fprintf(writer, "<!doctype html><meta charset=utf-8><pre>%s</pre>", html.EscapeString(text.String()))
	return err
}
