package operations_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// slowLookupDuration is what a lookup takes while the first name server of a machine is down.
const slowLookupDuration = 5 * time.Second

// nameServer answers the A queries for its records after slowLookupDuration, and denies other names at once.
type nameServer struct {
	socket            net.PacketConn
	records           map[string][]string
	configurationPath string
}

func startNameServer(t *testing.T, records map[string][]string) *nameServer {
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		require.Prerequisite(t, "a mount namespace", fmt.Errorf("%w: %s", err, output))
	}
	host := allocateHost()
	socket, err := net.ListenPacket("udp", host+":53")
	require.Prerequisite(t, "UDP port 53", err)
	t.Cleanup(func() { _ = socket.Close() })
	s := &nameServer{socket: socket, records: records, configurationPath: filepath.Join(t.TempDir(), "resolv.conf")}
	require.NoError(t, os.WriteFile(s.configurationPath, []byte("nameserver "+host+"\noptions timeout:15\n"), 0o600))
	go func() {
		for {
			packet := make([]byte, 1500)
			size, address, err := socket.ReadFrom(packet)
			if err != nil {
				return
			}
			go s.answerQuery(packet[:size], address)
		}
	}()
	return s
}

func (s *nameServer) answerQuery(packet []byte, address net.Addr) {
	var message dnsmessage.Message
	if message.Unpack(packet) != nil || len(message.Questions) != 1 {
		return
	}
	question := message.Questions[0]
	message.Response, message.Authoritative, message.Additionals = true, true, nil
	hosts, exists := s.records[strings.TrimSuffix(question.Name.String(), ".")]
	if !exists {
		message.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		time.Sleep(slowLookupDuration)
		for _, host := range hosts {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(host).As4()},
			})
		}
	}
	if packet, err := message.Pack(); err == nil {
		_, _ = s.socket.WriteTo(packet, address) // It fails once the test has ended.
	}
}

// newCommand returns a packlog command for which s is the only name server.
func (s *nameServer) newCommand(ctx context.Context, directory string, arguments ...string) *exec.Cmd {
	command := newCommand(ctx, directory, arguments...)
	const script = `mount --bind "$0" /etc/resolv.conf && exec "$@"`
	command.Path, command.Err = exec.LookPath("unshare")
	command.Args = append([]string{"unshare", "--mount", "sh", "-c", script, s.configurationPath}, command.Args...)
	return command
}

func TestClusterWorksWithSlowDNSAndAnUnusedFirstAddress(t *testing.T) {
	t.Parallel()
	d := initializeCluster(t, 3, 0)
	records := map[string][]string{}
	for index := range d.cluster.Replicas {
		node, name := &d.cluster.Replicas[index], fmt.Sprintf("db%d.packlog.test", index)
		node.ListenHost, _, _ = net.SplitHostPort(node.PeerAddress)
		records[name] = []string{allocateHost(), node.ListenHost}
		for _, address := range []*string{&node.PeerAddress, &node.ClientAddress, &node.AdminAddress,
			&node.HTTPAddress} {
			*address = strings.Replace(*address, node.ListenHost, name, 1)
		}
	}
	d.cluster.DataDirectory, d.cluster.CredentialsDirectory = "data", "credentials"
	require.NoError(t, d.cluster.Save(d.getConfigPath()))
	d.loadCluster()
	d.copyFiles(d.cluster.GetNodeIDs()...)
	server := startNameServer(t, records)
	for id, m := range d.machines {
		m.process = server.newCommand(context.Background(), m.directory, getNodeArguments(id)...)
		require.NoError(t, m.process.Start())
	}
	expectOutput := func(arguments, expectedText string) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
		defer cancel()
		output, err := server.newCommand(ctx, d.directory, strings.Fields(arguments)...).CombinedOutput()
		if !strings.Contains(string(output), expectedText) || expectedText == "" && err != nil {
			t.Errorf("packlog %s returned %v, expected %q in:\n%s", arguments, err, expectedText, output)
		}
	}
	expectOutput("bootstrap", "")
	expectOutput("status --wait "+waitTimeout.String(), "is healthy")
	var commands sync.WaitGroup
	for arguments, expectedText := range map[string]string{
		"status":                       "3 of 3 replicas vote",
		"backup slow.packlog":          "from replica-",
		"tail":                         "",
		"lookup --show 9":              "show_not_found",
		"lookup --show 9 --timeout 1s": "DNS has not answered the lookup of db",
		"tail --timeout 1s":            "DNS has not answered the lookup of db",

		"lookup --show 9 --addresses absent.packlog.test:7401": "DNS: lookup absent.packlog.test",
	} {
		commands.Go(func() { expectOutput(arguments, expectedText) })
	}
	commands.Wait()
}
