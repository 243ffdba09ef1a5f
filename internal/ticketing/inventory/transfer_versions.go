package inventory

import (
	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/reservation"
)

const transferBucketCount = 1024

// transferVersions holds upper bounds for the first version of the state that includes the latest transfer of a show
// or a customer. A version is an EventCount. The bounds are not replicated, and no event reads them.
type transferVersions struct {
	byShow, byCustomer [transferBucketCount]uint64
	// executed is the version after the latest request, and loaded that of the latest state from a checkpoint.
	executed, loaded uint64
}

func (v *transferVersions) getCustomerBucket(id *reservation.ID) *uint64 {
	return &v.byCustomer[xxh3.Hash(id[:])%transferBucketCount]
}

func (v *transferVersions) observeState(version uint64) {
	if version != v.executed {
		*v = transferVersions{executed: version, loaded: version}
	}
}

func (m *Machine) updateTransferVersions(event *reservation.Event, sourceCustomerID *reservation.ID) {
	v, version := &m.transferVersions, m.header.get(0).EventCount+1
	v.byShow[event.Show%transferBucketCount] = version
	*v.getCustomerBucket(sourceCustomerID), *v.getCustomerBucket(&event.CustomerID) = version, version
}

// GetScanVersions returns reservation.Page.Version and reservation.Page.TransferVersion.
func (m *Machine) GetScanVersions(scan *ReservationScan) (version, transferVersion uint64) {
	v := &m.transferVersions
	if transferVersion = *v.getCustomerBucket(&scan.CustomerID); scan.Show != nil {
		transferVersion = v.byShow[*scan.Show%transferBucketCount]
	}
	return m.header.get(0).EventCount, max(transferVersion, v.loaded)
}
