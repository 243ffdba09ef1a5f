package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/commands"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

// Exit codes of the commands that send requests. Code 1 is a usage or configuration error.
const (
	exitCodeRejected       commands.ExitCodeError = 2
	exitCodeNotApplied     commands.ExitCodeError = 3
	exitCodeOutcomeUnknown commands.ExitCodeError = 4
)

const exitCodeHelp = `

Exit codes: 0 success, 1 invalid usage, 2 rejected by the cluster, 3 not applied
(no connection or no access), 4 outcome unknown (repeat the same command).`

// userFlags holds the flags of every command that is a client of the cluster.
type userFlags struct {
	commands.AccessFlags
	addresses []string
	timeout   time.Duration
	isJSON    bool
}

func (f *userFlags) addFlags(command *cobra.Command) {
	f.AddFlags(command)
	command.Flags().StringSliceVar(&f.addresses, "addresses", nil,
		"gateway `addresses`, instead of a cluster file (environment: PACKLOG_ADDRESSES)")
	command.Flags().DurationVar(&f.timeout, "timeout", 10*time.Second,
		"time limit of the connection and of each request")
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

func (f *userFlags) connect(ctx context.Context) (*client.Client, error) {
	config, err := f.buildClientConfig()
	if err != nil {
		return nil, err
	}
	return client.Connect(ctx, config)
}

// getAddresses returns those that replace the addresses of the cluster file, if any.
func (f *userFlags) getAddresses() []string {
	if len(f.addresses) == 0 {
		return f.GetEnvironmentAddresses()
	}
	return f.addresses
}

func (f *userFlags) checkTimeout() error {
	if f.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	}
	return nil
}

func (f *userFlags) buildClientConfig() (client.Config, error) {
	if err := f.checkTimeout(); err != nil {
		return client.Config{}, err
	}
	config := client.Config{Addresses: f.getAddresses(), RequestTimeout: f.timeout}
	for index, address := range config.Addresses {
		config.Addresses[index] = strings.TrimSpace(address)
	}
	// A command sends too few requests, or too many at once, to gain from UDP.
	config.Transport = client.TransportTCP
	if len(config.Addresses) > 0 {
		clusterID, minHistoryID, err := f.LoadExpectedClusterID(len(f.addresses) > 0)
		config.ClusterID, config.MinHistoryID, config.CredentialFile = clusterID, minHistoryID, f.CredentialPath
		return config, err
	}
	cluster, credential, err := f.LoadAccess()
	if err != nil {
		return config, err
	}
	config.Addresses, config.ClusterID = cluster.GetClientAddresses(), cluster.ClusterID
	config.MinHistoryID = cluster.GetRecoveredHistoryID()
	config.TLSConfig, config.Token = credential.NewTLSConfig(), credential.GetToken()
	return config, nil
}

// userSession is a connected user command.
type userSession struct {
	command *cobra.Command
	client  *client.Client
	service *jsonapi.Service
	flags   *userFlags
	isJSON  bool
	// operation is that of the command's write, or 0.
	operation  reservation.Operation
	hasPrinted bool
}

// addUserAction completes command: it adds the user flags, and runs action on a connected session.
func addUserAction(command *cobra.Command, action func(context.Context, *userSession) error) *cobra.Command {
	var flags userFlags
	flags.addFlags(command)
	commands.RejectAmbiguousFlags(command)
	command.Args = cobra.NoArgs
	command.Flags().SortFlags = false
	if command.Long == "" {
		command.Long = command.Short + "."
	}
	command.Long += exitCodeHelp
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := flags.connect(command.Context())
		if err != nil {
			return reportRequestError(command, err)
		}
		// A session that is not deleted expires by itself, so the error of Close changes nothing.
		defer connection.Close()
		session := &userSession{command: command, client: connection, service: jsonapi.NewService(connection),
			flags: &flags, isJSON: flags.isJSON}
		return session.reportError(action(command.Context(), session))
	}
	return command
}

// reportRequestError prints an error of a request and returns its exit code. Other errors pass through.
func reportRequestError(command *cobra.Command, err error) error {
	var exitCode commands.ExitCodeError
	switch {
	case client.GetRejectionStatus(err) != 0:
		exitCode = exitCodeRejected
	case errors.Is(err, client.ErrOutcomeUnknown):
		exitCode = exitCodeOutcomeUnknown
	case errors.Is(err, client.ErrNotApplied):
		exitCode = exitCodeNotApplied
	default:
		return err
	}
	command.PrintErrln("packlog:", err)
	return exitCode
}

// applyEvents runs events as one all-or-nothing request and prints the results.
func (s *userSession) applyEvents(ctx context.Context, events ...jsonapi.Event) error {
	results, err := s.submitChain(ctx, events)
	if len(results) == 0 {
		return err
	}
	return s.printResults(ctx, results, err)
}

func (s *userSession) submitChain(ctx context.Context, events []jsonapi.Event) ([]jsonapi.Result, error) {
	s.operation = events[0].Operation
	encoded, err := s.service.EncodeWrites(ctx, s.client, events)
	if err != nil {
		return nil, err
	}
	binaryResults, err := s.client.ApplyAll(ctx, encoded...)
	return jsonapi.DecodeResults(encoded, binaryResults), err
}

// printResults prints results with their labels, and returns applyError with any error of its own.
func (s *userSession) printResults(ctx context.Context, results []jsonapi.Result, applyError error) error {
	s.service.AddLabels(ctx, results)
	printError := s.printValue(map[string]any{"results": results}, func(table *userTable) { table.addResults(results) })
	switch status := client.GetRejectionStatus(applyError); {
	case applyError == nil, status == reservation.StatusAlreadyApplied:
		return convertOutputError(printError)
	case status == reservation.StatusOperationIDRequired:
		applyError = fmt.Errorf("%w with --operation-id%s", applyError,
			jsonapi.GetCancellationWarning(results[0].Operation, status))
	}
	return errors.Join(applyError, printError)
}

// convertOutputError gives a failure to print the result of an applied write the exit code of an unknown outcome.
func convertOutputError(err error) error {
	if err == nil {
		return nil
	}
	cause := fmt.Errorf("the write is applied, but its result was not printed: %w", err)
	return &client.RequestError{IsOutcomeUnknown: true, Cause: cause}
}
