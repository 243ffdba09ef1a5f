package storage

import "github.com/palomar-seats/packlog/internal/storage/objectstore"

// ReadArray returns the stored chunks of one array of the checkpoint, and reads no other.
func (a ArchivedCheckpoint) ReadArray(archive objectstore.Store, arrayID uint32) (array []byte, _ error) {
	manifest, err := a.ReadManifest(archive)
	if err != nil {
		return nil, err
	}
	offset := int64(len(manifest.Encode()))
	for _, chunk := range manifest.Chunks {
		if chunk.ID>>32 == uint64(arrayID) {
			data, err := archive.ReadObject(a.GetName(), offset, int(chunk.StoredSize))
			if err == nil {
				data, err = chunk.DecodeStored(data, make([]byte, chunk.Size))
			}
			if err != nil {
				return nil, err
			}
			array = append(array, data...)
		}
		offset += int64(chunk.StoredSize)
	}
	return array, nil
}
