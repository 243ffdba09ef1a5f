package jsonapi

// InsertLabels adds the labels of a seat, as far as they exist, to the last JSON line of output.
func InsertLabels(output []byte, section, row, seat string) []byte {
	const lineEnd = "}\n"
	output = output[:len(output)-len(lineEnd)]
	if section != "" {
		output = appendLabel(output, "section", section)
	}
	if seat != "" {
		output = appendLabel(appendLabel(output, "row", row), "seat", seat)
	}
	return append(output, lineEnd...)
}
