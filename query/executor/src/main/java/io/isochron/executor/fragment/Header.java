package io.isochron.executor.fragment;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.bytes.ByteSource;
import io.isochron.core.error.SqlState;

/** The two bytes with which programs and pages begin. The network checksums them. */
record Header(char kind, String name, int version) {
  ByteSink begin(int bodyBytes) {
    ByteSink out = new ByteSink(2 + bodyBytes);
    out.writeByte(kind);
    out.writeByte(version);
    return out;
  }

  /** The bytes after the header. */
  ByteSource open(byte[] bytes) {
    if (bytes.length < 2 || bytes[0] != kind || bytes[1] != version) {
      throw SqlState.NOT_SUPPORTED.error(
          "this node reads only a query %s of version %d; run one release on every node"
              .formatted(name, version));
    }
    return new ByteSource(bytes, 2, bytes.length);
  }
}
