// Package s3test runs the S3 server SeaweedFS on loopback, behind a proxy that injects faults.
package s3test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	// SecretKey is that of every Server.
	SecretKey    = "static-test-secret"
	accessKey    = "static-test-key"
	bucketName   = "packlog"
	startTimeout = 3 * time.Minute
)

// Fault handles a request in place of the server, which is backend.
type Fault func(response http.ResponseWriter, request *http.Request, backend http.Handler)

// Server has one bucket.
type Server struct {
	// Backend bypasses the Fault.
	Backend http.Handler
	proxy   *httptest.Server
	fault   atomic.Value
}

// StartServer also puts the credentials into the environment of this process. The program weed is a prerequisite.
func StartServer(t *testing.T) *Server {
	t.Helper()
	_, err := exec.LookPath("weed")
	require.Prerequisite(t, "SeaweedFS", err)
	require.NoError(t, errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", accessKey),
		os.Setenv("AWS_SECRET_ACCESS_KEY", SecretKey), os.Unsetenv("AWS_SESSION_TOKEN")))
	logPath := filepath.Join(t.TempDir(), "log")
	backend := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startProcess(t, logPath)})
	backend.ErrorLog = log.New(io.Discard, "", 0)
	server := &Server{Backend: backend}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if fault, _ := server.fault.Load().(Fault); fault != nil {
			fault(response, request, backend)
		} else {
			backend.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	server.proxy = proxy
	if err := server.createBucket(t.Context()); err != nil {
		output, _ := os.ReadFile(logPath)
		t.Fatalf("create the bucket: %v\n%s", err, output)
	}
	return server
}

// startProcess returns the S3 address. Its IP address is random, so that no other test takes one of the free ports.
func startProcess(t *testing.T, logPath string) string {
	directory, host := filepath.Dir(logPath), fmt.Sprintf("127.83.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, SecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.Command("weed", "-logtostderr", "server", "-dir="+directory, "-ip="+host, "-ip.bind="+host,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=100",
		"-volume.minFreeSpace=0", "-filer.localSocket=filer.socket", "-s3", "-s3.config=s3.json",
		"-s3.localSocket=s3.socket", "-s3.port.iceberg=0")
	var listeners []net.Listener
	for _, service := range []string{"s3", "master", "volume", "filer"} {
		for _, option := range []string{"port", "port.grpc"} {
			listener, err := net.Listen("tcp", host+":0")
			require.NoError(t, err)
			listeners = append(listeners, listener)
			port := listener.Addr().(*net.TCPAddr).Port
			command.Args = append(command.Args, fmt.Sprintf("-%s.%s=%d", service, option, port))
		}
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	output, err := os.Create(logPath)
	require.NoError(t, err)
	defer output.Close()
	command.Dir, command.Stderr = directory, output
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory, "GOMAXPROCS=2", "AWS_EC2_METADATA_DISABLED=true"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return listeners[0].Addr().String()
}

// createBucket waits until the bucket accepts a conditional upload, which SeaweedFS delays for 15 s at first.
func (s *Server) createBucket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client := s.newClient()
	for ; ; time.Sleep(100 * time.Millisecond) {
		_, createErr := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
		_, err := client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: aws.String(bucketName), Key: aws.String(fmt.Sprint("probe-", rand.Uint64())),
			Body: strings.NewReader("probe"), IfNoneMatch: aws.String("*"),
		})
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return errors.Join(createErr, err)
		}
	}
}

func (s *Server) newClient() *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &s.proxy.URL, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: SecretKey}, nil
		}),
	})
}

// EnableVersioning makes the bucket keep the content of deleted objects.
func (s *Server) EnableVersioning(t *testing.T) {
	_, err := s.newClient().PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket:                  aws.String(bucketName),
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
}

// ListNoncurrentKeys returns the key of each noncurrent version with prefix.
func (s *Server) ListNoncurrentKeys(t *testing.T, prefix string) (keys []string) {
	input := &s3.ListObjectVersionsInput{Bucket: aws.String(bucketName), Prefix: &prefix}
	for pages := s3.NewListObjectVersionsPaginator(s.newClient(), input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		for _, version := range page.Versions {
			if !aws.ToBool(version.IsLatest) {
				keys = append(keys, aws.ToString(version.Key))
			}
		}
	}
	return keys
}

// GetURL returns the URL of a store or an object in the bucket.
func (s *Server) GetURL(key string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", bucketName, key, s.proxy.URL)
}

// SetFault applies fault to each later request. Nil ends it.
func (s *Server) SetFault(fault Fault) { s.fault.Store(fault) }

// CloseConnections ends each request in progress.
func (s *Server) CloseConnections() { s.proxy.CloseClientConnections() }

// NewErrorFault answers with an S3 error whose message contains SecretKey.
func NewErrorFault(statusCode int, errorCode string) Fault {
	return func(response http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(statusCode)
		fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%s</Message></Error>", errorCode, SecretKey)
	}
}

// RefuseUploads is the Fault of a full bucket.
func RefuseUploads(response http.ResponseWriter, request *http.Request, backend http.Handler) {
	if request.Method == http.MethodPut {
		NewErrorFault(http.StatusForbidden, "QuotaExceeded")(response, request, backend)
	} else {
		backend.ServeHTTP(response, request)
	}
}

// ServeOtherBucket is the Fault of an endpoint that leads to an empty bucket. The server gets none of its uploads.
func ServeOtherBucket(response http.ResponseWriter, request *http.Request, backend http.Handler) {
	switch {
	case request.URL.Query().Has("list-type"):
		fmt.Fprint(response, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	case request.Method == http.MethodPut:
		_, _ = io.Copy(io.Discard, request.Body)
	default:
		NewErrorFault(http.StatusNotFound, "NoSuchKey")(response, request, backend)
	}
}

// BlockRequest is the Fault of a server that never answers.
func BlockRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

// RefuseVersionDeletions is the Fault of a bucket with Object Lock.
func RefuseVersionDeletions(response http.ResponseWriter, request *http.Request, backend http.Handler) {
	if request.Method == http.MethodDelete && request.URL.Query().Has("versionId") {
		NewErrorFault(http.StatusForbidden, "AccessDenied")(response, request, backend)
	} else {
		backend.ServeHTTP(response, request)
	}
}
