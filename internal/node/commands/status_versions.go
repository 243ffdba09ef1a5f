package commands

import (
	"fmt"
	"io"
	"slices"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

// printVersions writes tab-separated columns for each node that has answered.
func printVersions(table io.Writer, status *admin.ClusterStatus) {
	hasHeader := false
	for _, report := range slices.Concat(status.Replicas, status.Gateways) {
		if report.Status == nil {
			continue
		}
		if !hasHeader {
			hasHeader = true
			fmt.Fprintln(table, "\nNODE\tVERSION\tBUILD\tLINK VERSION\tRULES VERSION\tMAX RULES VERSION")
		}
		rulesColumns := "-\t-"
		if replica := report.Status.Replica; replica != nil {
			rulesColumns = fmt.Sprintf("%v\t%v", replica.RulesVersion, replica.MaxRulesVersion)
		}
		release, _ := report.Status.GetRelease()
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n",
			report.Node, release, report.Status.Version, report.Status.LinkVersions, rulesColumns)
	}
}
