package com.palomarseats.packlog;

import com.palomarseats.packlog.Models.Change;
import java.util.List;

/**
 * Consecutive changes of the feed.
 *
 * @param changes may be empty, if the batch only advances nextOffset
 * @param nextOffset the start that resumes after this batch, or null until the end of a snapshot
 */
public record ChangeBatch(List<Change> changes, String nextOffset) {}
