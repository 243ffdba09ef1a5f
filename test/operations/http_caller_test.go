package operations_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/palomar-seats/packlog/reservation"
)

// httpCaller posts single operations to the HTTP API of an encrypted cluster.
type httpCaller struct {
	client *http.Client
	token  string
}

func (d *deployment) newHTTPCaller() httpCaller {
	credential := d.loadCredential("sales")
	transport := &http.Transport{TLSClientConfig: credential.NewTLSConfig()}
	d.t.Cleanup(transport.CloseIdleConnections)
	return httpCaller{client: &http.Client{Transport: transport}, token: credential.Token}
}

// formatSeatBody returns the body of an operation on one seat, with a reservation ID of its own.
func formatSeatBody(seats reservation.Seats) string {
	return fmt.Sprintf(`{"show":%d,"section_id":%d,"seat_index":%d,"reservation_id":"%016x%08x%08x"}`,
		seats.Show, seats.Section, seats.Seat, seats.Show, seats.Section, seats.Seat)
}

// postOperation returns the response's status code and body. An empty key sends no Idempotency-Key.
func (c httpCaller) postOperation(ctx context.Context, address, operation, key, body string) (int, string, error) {
	url := "https://" + address + "/v1/operations/" + operation
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}
