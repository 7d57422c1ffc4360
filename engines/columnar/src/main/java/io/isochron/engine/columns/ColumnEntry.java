package io.isochron.engine.columns;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.disk.BlockRef;

/**
 * One column in a chunk's directory.
 *
 * @param expandedLength 0 unless the block is compressed
 */
record ColumnEntry(int id, BlockRef block, int expandedLength, MinMax span) {
  void write(ByteSink out) {
    out.writeUnsigned(id);
    out.writeUnsigned(block.position());
    out.writeUnsigned(block.length());
    out.writeUnsigned(expandedLength);
    out.writeSigned(span.min());
    out.writeUnsigned(span.max() - span.min());
  }

  static ColumnEntry read(ByteSource in) {
    int id = (int) in.readUnsigned();
    BlockRef block = new BlockRef(in.readUnsigned(), (int) in.readUnsigned());
    int expandedLength = (int) in.readUnsigned();
    long min = in.readSigned();
    return new ColumnEntry(id, block, expandedLength, new MinMax(min, min + in.readUnsigned()));
  }
}
