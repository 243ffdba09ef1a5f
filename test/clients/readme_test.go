package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// projectTemplate pins the plugins that Debian has.
const projectTemplate = `<project><modelVersion>4.0.0</modelVersion>
<groupId>example</groupId><artifactId>shop</artifactId><version>1</version>
<properties><maven.compiler.release>17</maven.compiler.release></properties>
<dependencies>%s</dependencies>
<build><plugins>
<plugin><artifactId>maven-compiler-plugin</artifactId><version>3.10.1</version></plugin>
<plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.0</version></plugin>
</plugins></build></project>`

// exampleProject is a directory outside the checkout, with the files of "packlog dev --tls".
type exampleProject struct {
	t                 *testing.T
	cluster           testCluster
	directory, readme string
}

func createProject(t *testing.T, language string) exampleProject {
	requireLanguage(t, language)
	t.Parallel()
	cluster, directory := startCluster(t, 1), t.TempDir()
	cluster.importShow(1, buildManifest(rowLength))
	require.NoError(t, os.Symlink(filepath.Dir(cluster.ConfigPath), filepath.Join(directory, "packlog-data")))
	content, err := os.ReadFile(resolvePath(language + "/README.md"))
	require.NoError(t, err)
	readme := strings.ReplaceAll(string(content), "127.0.0.1:7403", cluster.Config.Gateways[0].HTTPAddress)
	return exampleProject{t, cluster, directory, readme}
}

func (p exampleProject) listCodeBlocks(language string) (blocks []string) {
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(p.readme, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func (p exampleProject) writeFile(name, content string) {
	path := filepath.Join(p.directory, name)
	require.NoError(p.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(p.t, os.WriteFile(path, []byte(content), 0o644))
}

func (p exampleProject) expectOutput(expectedText, program string, arguments ...string) {
	command := exec.CommandContext(p.t.Context(), program, arguments...)
	command.Dir = p.directory
	output, err := command.CombinedOutput()
	if err != nil || !strings.Contains(strings.ToLower(string(output)), expectedText) {
		p.t.Fatalf("%v returned %v, expected success and %q in:\n%s", command, err, expectedText, output)
	}
}

func (p exampleProject) checkSoldCount(expected uint32) {
	session := newGoDriver(p.t, p.cluster.getEndpoints("sales", p.cluster.Config.Gateways...)).client
	counts, err := session.GetAvailability(p.t.Context(), 1, 0)
	if err != nil || counts.Sold != expected {
		p.t.Errorf("the section has %+v with the error %v, expected %d sold seats", counts, err, expected)
	}
}

func TestPythonExamplesSellTickets(t *testing.T) {
	project := createProject(t, "python")
	for _, example := range project.listCodeBlocks("python") {
		project.writeFile("example.py", example)
		project.expectOutput("success", pythonPath, "-m", "mypy", "--strict", "example.py")
		project.expectOutput("sold", pythonPath, "example.py")
	}
	project.checkSoldCount(4)
}

func TestJavaExamplesSellTickets(t *testing.T) {
	project := createProject(t, "java")
	project.writeFile("pom.xml", fmt.Sprintf(projectTemplate, project.listCodeBlocks("xml")[0]))
	var classNames []string
	for index, example := range project.listCodeBlocks("java") {
		classNames = append(classNames, regexp.MustCompile(`class (\w+)`).FindStringSubmatch(example)[1])
		project.writeFile("src/main/java/"+classNames[index]+".java", example)
	}
	repositoryFlag := "-Dmaven.repo.local=" + resolvePath("java/target/repository")
	project.expectOutput("build success", "mvn", "--offline", "--batch-mode", repositoryFlag, "compile")
	for _, name := range classNames {
		project.expectOutput("sold", "java", "-cp", "target/classes:"+classPath, name)
	}
	project.checkSoldCount(2)
}
