// Package archive reads and maintains the archived log, for a replica and for the commands.
//
// A Listing takes the objects of any number of stores, which may overlap, and its History serves each op from any
// intact copy. A Manager belongs to one replica. It archives checkpoints, and has a pruner, a refiller and a
// catalogEditor. The log itself uploads its ops, since it must not recycle one before that; see package storage.
package archive
