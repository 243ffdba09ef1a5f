package server

import (
	"context"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// archiveGapCheckInterval is the delay of replica.Status.ArchiveGap.
const archiveGapCheckInterval = 5 * time.Second

func newPeerAdminClient(options *ReplicaNodeOptions) *admin.Client {
	return admin.NewClient(options.Cluster.GetCurrent(), options.Credentials.NewMonitorClient())
}

// proposeCatalogEdit is archive.Options.ProposeEdit.
func (h *replicaHost) proposeCatalogEdit(ctx context.Context, edit *catalog.Edit) error {
	client := newPeerAdminClient(&h.options)
	defer client.Close()
	return client.ProposeReplicaEdit(ctx, h.storage.GetHistoryID(), edit)
}

// watchArchiveGaps sets archiveGap until ctx ends. It asks the peers only while this replica lacks an op.
func (n *ReplicaNode) watchArchiveGaps(ctx context.Context) {
	for ticks := time.Tick(archiveGapCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var missing []catalog.OpRange
		host, err := n.getHost()
		if err == nil && len(host.feed.GetStatus().MissingRanges) > 0 {
			client := newPeerAdminClient(&n.options)
			missing, err = client.FindMissingRanges(ctx)
			client.Close()
		}
		if len(missing) > 0 {
			n.archiveGap.Store(&missing[0])
		} else if err == nil {
			n.archiveGap.Store(nil)
		}
	}
}
