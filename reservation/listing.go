package reservation

// MaxListPosition is the largest position of [NewListShows] and [NewListSections].
const MaxListPosition = 63

// NewListShows reads the show at position (Event.Value) among those with an ID of at least firstShow, in
// ascending order; see [Result.GetListedShow]. Beyond the last show the status is StatusShowNotFound.
func NewListShows(firstShow, position uint32) Event {
	return Event{Operation: OperationListShows, Show: firstShow, Value: position}
}

// NewListSections is [NewListShows] for the sections of a show. Result.Seat is the section's ID. Beyond the
// last section the status is StatusSectionNotFound.
func NewListSections(show, firstSection, position uint32) Event {
	return Event{Operation: OperationListSections, Show: show, Section: firstSection, Value: position}
}

// ListedShow is the result of OperationListShows. It has the layout of a [Show], with ID in Result.Seat.
type ListedShow struct {
	ID               uint32    `json:"show"`
	SaleState        SaleState `json:"sale_state"`
	CustomerLimit    uint32    `json:"customer_limit"`
	HoldLimitSeconds uint32    `json:"hold_limit_seconds"`
	SectionCount     uint32    `json:"section_count"`
}

// GetListedShow decodes a successful result of OperationListShows.
func (result *Result) GetListedShow() ListedShow {
	show := result.GetShow()
	return ListedShow{
		ID: result.Seat, SaleState: show.SaleState, CustomerLimit: show.CustomerLimit,
		HoldLimitSeconds: show.HoldLimitSeconds, SectionCount: show.SectionCount,
	}
}
