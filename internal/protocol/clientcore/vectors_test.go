package clientcore

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	policyVectorsPath = "../../../testdata/policy-vectors.json"
	traceCount        = 18
	traceStepCount    = 160
	traceKeepAlive    = time.Minute
)

var shouldRewriteVectors = flag.Bool("rewrite", false, "rewrite "+policyVectorsPath)

// policyTrace is one session under random inputs. docs/internals/client-policy.md describes the format.
type policyTrace struct {
	Addresses []string `json:"addresses"`
	Listed    []string `json:"listed"`
	Steps     []string `json:"steps"`

	session *Session
	now     time.Duration
	random  *rand.Rand
	listed  []wire.ClientGateway
	links   []*traceLink
	outputs []string
	// listFrame is "topology", "gateways" or "none", by the release of the gateways.
	listFrame string
	// faultPercent is the probability of a failure at each opportunity.
	faultPercent int
}

type traceLink struct {
	trace      *policyTrace
	connection *Connection
	number     int
}

func (l *traceLink) Close() { l.trace.addOutput("close %d", l.number) }
func (l *traceLink) Send(frame []byte) {
	if frameType := wire.ClientFrame(frame).GetType(); frameType != wire.ClientFrameRequest {
		l.trace.addOutput("%s %d %d", frameType, l.number, frame[5])
	}
}

func (p *policyTrace) addOutput(format string, arguments ...any) {
	p.outputs = append(p.outputs, fmt.Sprintf(format, arguments...))
}

func (p *policyTrace) Dial(connection *Connection) Link {
	p.addOutput("dial %s", connection.GetAddress())
	p.links = append(p.links, &traceLink{p, connection, len(p.links)})
	return p.links[len(p.links)-1]
}
func (p *policyTrace) OnActivate(link Link)        { p.addOutput("activate %d", link.(*traceLink).number) }
func (*policyTrace) OnComplete(Completion)         {}
func (*policyTrace) OnExtraReply(wire.ClientReply) {}
func (p *policyTrace) OnStateChange(state State, _ error) {
	if state == StateFinished {
		p.addOutput("finish")
	}
}

func newPolicyTrace(t *testing.T, number int) *policyTrace {
	p := &policyTrace{
		Addresses:    [][]string{{"g0:1"}, {"g0:1", "g1:1"}, {"balancer:1"}}[number%3],
		random:       rand.New(rand.NewPCG(uint64(number), 0)),
		listFrame:    []string{"none", "gateways", "gateways", "topology"}[min(number, 3)],
		faultPercent: []int{2, 10, 30, 2, 60}[number%5],
	}
	for index := range 2 + number%4 {
		zone := strings.Repeat("z", index/2+number%2)
		gateway := wire.ClientGateway{Address: fmt.Sprint("g", index, ":1"), Zone: zone}
		p.listed, p.Listed = append(p.listed, gateway), append(p.Listed, gateway.Address+"/"+gateway.Zone)
	}
	group, err := NewGroup(Config{Addresses: p.Addresses, LearnsGateways: true, RetryTimeout: 24 * time.Hour}, 0)
	if err != nil {
		t.Fatal(err)
	}
	state := number
	group.drawFraction = func() float64 {
		state = (75*state + 74) % 65537
		return float64(state%64) / 64
	}
	p.session = group.NewSession(p, [16]byte{1}, 0)
	p.session.EnableStandby()
	p.session.Start(0)
	p.recordStep("start")
	for len(p.Steps) < traceStepCount && !p.session.isFinished {
		p.recordStep(p.applyRandomInput())
	}
	return p
}

func (p *policyTrace) recordStep(input string) {
	timeout := min(p.session.GetNextDeadline()-p.now, time.Hour)
	step := fmt.Sprintf("%d|%s|%s|%.2f",
		p.now.Milliseconds(), input, strings.Join(p.outputs, ","), timeout.Seconds()*1000)
	p.Steps, p.outputs = append(p.Steps, step), nil
}

func (p *policyTrace) drawFault() bool { return p.random.IntN(100) < p.faultPercent }

// applyRandomInput advances the time, at most to the next deadline, and returns the description of the input.
func (p *policyTrace) applyRandomInput() string {
	s := p.session
	delay := time.Duration(1+p.random.IntN(1<<(1+p.random.IntN(5)))) * time.Millisecond
	timeout := max(s.GetNextDeadline()-p.now, 0)
	if timeout <= delay || timeout < time.Hour && (p.drawFault() || p.random.IntN(6) == 0) {
		p.now += timeout.Truncate(time.Millisecond) + time.Millisecond
		s.Tick(p.now)
		return "tick"
	}
	p.now += delay
	waiting := slices.DeleteFunc(slices.Clone(p.links), func(link *traceLink) bool {
		c := link.connection
		return c.state == StateDisconnected || c.state == StateReady && !c.IsWaiting()
	})
	if len(waiting) == 0 || p.random.IntN(12) == 0 {
		_, _ = s.Submit(p.now, Request{Events: newEvents(s.window.next)}) // No trace fills the window.
		return "submit"
	}
	link := waiting[p.random.IntN(len(waiting))]
	return fmt.Sprint(link.number, " ", p.applyConnectionEvent(link.connection))
}

func (p *policyTrace) applyConnectionEvent(c *Connection) string {
	s := p.session
	switch isFault := p.drawFault(); {
	case isFault && (c.state == StateConnecting || p.random.IntN(4) == 0):
		c.OnDisconnected(p.now, errors.New("reset"))
		return "lost"
	case c.state == StateConnecting:
		c.OnConnected(p.now)
		return "connected"
	case isFault && p.random.IntN(2) == 0:
		code := []wire.ClientErrorCode{3, 4, 4, 128}[p.random.IntN(4)]
		c.Receive(p.now, newErrorFrame(code))
		return fmt.Sprintf("error %d", code)
	case c.pingTime != 0:
		pong := wire.ClientPong{HasLatency: true, RecentLatency: (1<<p.random.IntN(9) - 1) * time.Millisecond}
		if p.random.IntN(100) < 2*p.faultPercent {
			pong.PrimaryOutage = 300 * time.Millisecond << p.random.IntN(6)
		}
		c.Receive(p.now, wire.AppendClientPong(nil, pong))
		return fmt.Sprintf("pong %d %d", pong.PrimaryOutage.Milliseconds(), pong.RecentLatency.Milliseconds())
	case c.state == StateHandshaking:
		return p.applyWelcome(c)
	default:
		c.Receive(p.now, wire.AppendClientReply(nil, newReply(s.window.lowest, multibatch.StatusApplied)))
		return "reply"
	}
}

func (p *policyTrace) applyWelcome(c *Connection) string {
	senderIndex, connectionCount := c.GetGatewayIndex(), uint32(1)<<p.random.IntN(14)
	if c.GetAddress() != p.listed[senderIndex].Address {
		senderIndex = p.random.IntN(len(p.listed))
	}
	topology := wire.ClientTopology{ConnectionCount: connectionCount, Sender: p.listed[senderIndex], Gateways: p.listed}
	data := map[string][]byte{
		"topology": wire.AppendClientTopology(nil, topology), "gateways": wire.AppendClientGateways(nil, p.listed),
	}[p.listFrame]
	welcome := wire.ClientWelcome{Session: testSessionID, KeepAliveInterval: traceKeepAlive}
	c.Receive(p.now, wire.AppendClientWelcome(data, welcome))
	return fmt.Sprintf("welcome %s %d %d", p.listFrame, senderIndex, connectionCount)
}

func TestPolicyVectorsAreCurrent(t *testing.T) {
	var traces []*policyTrace
	for number := range traceCount {
		traces = append(traces, newPolicyTrace(t, number))
	}
	expected, err := json.MarshalIndent(traces, "", " ")
	expected = append(expected, '\n')
	if err == nil && *shouldRewriteVectors {
		err = os.WriteFile(policyVectorsPath, expected, 0o644)
	}
	committed, readError := os.ReadFile(policyVectorsPath)
	if err != nil || readError != nil || !bytes.Equal(committed, expected) {
		t.Fatalf("%s is out of date (errors: %v, %v); run 'go test ./internal/protocol/clientcore -run Vectors "+
			"-rewrite'",
			policyVectorsPath, err, readError)
	}
}
