// Command clientgen generates the events, statuses and response types of the Python and Java clients from the OpenAPI
// document, which is itself generated from the server's types. Run it in the root of the repository.
package main

import (
	"bytes"
	"embed"
	"log"
	"os"
	"path/filepath"
	"strings"
	"text/template"
)

const documentPath = "internal/ticketing/httpapi/openapi.json"

// outputPaths each have a template with the same base name.
var outputPaths = []string{
	"clients/python/src/packlog/events.py",
	"clients/python/src/packlog/models.py",
	"clients/java/src/main/java/com/palomarseats/packlog/Events.java",
	"clients/java/src/main/java/com/palomarseats/packlog/Models.java",
}

//go:embed *.tmpl
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"upper": strings.ToUpper, "pascal": formatPascalCase, "camel": formatCamelCase,
}).ParseFS(templateFiles, "*.tmpl"))

func formatPascalCase(name string) (text string) {
	for word := range strings.SplitSeq(name, "_") {
		text += strings.ToUpper(word[:1]) + word[1:]
	}
	return text
}

func formatCamelCase(name string) string { return name[:1] + formatPascalCase(name)[1:] }

// generateFiles returns the content of each output by its path.
func generateFiles(rootDirectory string) (map[string][]byte, error) {
	definitions, err := loadDefinitions(filepath.Join(rootDirectory, documentPath))
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{}
	for _, path := range outputPaths {
		var content bytes.Buffer
		if err := templates.ExecuteTemplate(&content, filepath.Base(path)+".tmpl", definitions); err != nil {
			return nil, err
		}
		files[filepath.Join(rootDirectory, path)] = content.Bytes()
	}
	return files, nil
}

func main() {
	files, err := generateFiles(".")
	if err != nil {
		log.Fatal(err)
	}
	for path, content := range files {
		if err := os.WriteFile(path, content, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
