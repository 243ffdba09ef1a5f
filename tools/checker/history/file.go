package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

const (
	fileFormatVersion = 1
	fileBufferSize    = 1 << 20
)

// fileHeader is the first line of a history file, in JSON. Encoded chunks follow it.
type fileHeader struct {
	FormatVersion int   `json:"packlog_history_version"`
	Shape         Shape `json:"shape"`
}

// FileWriter writes a history file.
type FileWriter struct {
	file   *os.File
	buffer *bufio.Writer
}

// CreateFile creates or truncates the history file at path.
func CreateFile(path string, shape Shape) (*FileWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the history file: %w", err)
	}
	writer := &FileWriter{file: file, buffer: bufio.NewWriterSize(file, fileBufferSize)}
	if err := json.NewEncoder(writer.buffer).Encode(fileHeader{fileFormatVersion, shape}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

// AddChunk appends a chunk. A write error is kept and returned by Close.
func (writer *FileWriter) AddChunk(chunk *Chunk) {
	_ = WriteChunk(writer.buffer, chunk) // A bufio.Writer repeats its first error in Flush.
}

// Close flushes and closes the file.
func (writer *FileWriter) Close() error {
	if err := errors.Join(writer.buffer.Flush(), writer.file.Close()); err != nil {
		return fmt.Errorf("write the history file: %w", err)
	}
	return nil
}

// Read decodes a whole history file. It fails unless every stream is complete.
func Read(input io.Reader) (Shape, []*Chunk, error) {
	reader := bufio.NewReaderSize(input, fileBufferSize)
	var header fileHeader
	line, err := reader.ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &header) != nil || header.FormatVersion != fileFormatVersion {
		return Shape{}, nil, fmt.Errorf("not a history file of format version %d", fileFormatVersion)
	}
	if err := header.Shape.Validate(); err != nil {
		return Shape{}, nil, err
	}
	var chunks []*Chunk
	watermarks := NewWatermarks(header.Shape.StreamCount)
	for isComplete := false; ; {
		chunk, err := ReadChunk(reader, header.Shape)
		if errors.Is(err, io.EOF) {
			if isComplete {
				return header.Shape, chunks, nil
			}
			err = errors.New("the file ends before every stream is complete")
		}
		if err != nil {
			return Shape{}, nil, fmt.Errorf("chunk %d: %w", len(chunks), err)
		}
		chunks = append(chunks, chunk)
		isComplete = watermarks.Advance(chunk.StreamIndex, chunk.Watermark) == EndOfStream
	}
}
