package httpjson

import (
	"net/http"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// CheckClusterHeader returns an error with status 421 if header names another cluster than clusterID.
func CheckClusterHeader(header http.Header, clusterID wire.ClusterID) error {
	for _, expected := range header[wire.ClusterHeader] {
		if actual := clusterID.String(); expected != actual {
			return NewError(http.StatusMisdirectedRequest, "wrong_cluster",
				"the caller expects cluster %q, but the node belongs to cluster %s", expected, actual)
		}
	}
	return nil
}
