package commands

import "fmt"

// commitRemoval calls checkCopies, which fails if a counted copy has been removed, before and after commit. The first
// call makes a refusal free of effects. The second keeps two simultaneous removals from both succeeding.
func commitRemoval(commit, checkCopies func() error) error {
	if err := checkCopies(); err != nil {
		return fmt.Errorf("%w; nothing is removed, so repeat the command", err)
	}
	if err := commit(); err != nil {
		return err
	}
	if err := checkCopies(); err != nil {
		return fmt.Errorf("the removal is committed, but its files may be the only copy: %w; keep them until "+
			"'packlog status' is healthy, and if ops are missing, add their archive to a replica again", err)
	}
	return nil
}
