package io.isochron.core.bytes;

/** Codecs that choose the {@link Format} in which another codec works. */
final class FormatCodecs {
  private FormatCodecs() {}

  record Fixed<T>(Codec<T> codec, int format) implements Codec<T> {
    @Override
    public void write(T value, ByteSink out) {
      writeIn(format, codec, value, out);
    }

    @Override
    public T read(ByteSource in) {
      return readIn(format, codec, in);
    }
  }

  record Versioned<T>(Codec<T> codec, String what) implements Codec<T> {
    @Override
    public void write(T value, ByteSink out) {
      int format = Format.written();
      out.writeByte(format);
      writeIn(format, codec, value, out);
    }

    @Override
    public T read(ByteSource in) {
      return readIn(Format.adopt(in.readByte(), what), codec, in);
    }

    @Override
    public Codec<T> acrossClusters(int format) {
      return new AcrossClusters<>(codec, format);
    }
  }

  private record AcrossClusters<T>(Codec<T> codec, int format) implements Codec<T> {
    @Override
    public void write(T value, ByteSink out) {
      out.writeByte(format);
      writeIn(format, codec, value, out);
    }

    @Override
    public T read(ByteSource in) {
      return readIn(Format.requireKnown(in.readByte(), "the other cluster"), codec, in);
    }
  }

  private static <T> void writeIn(int format, Codec<T> codec, T value, ByteSink out) {
    int outer = out.format();
    codec.write(value, out.inFormat(format));
    out.inFormat(outer);
  }

  private static <T> T readIn(int format, Codec<T> codec, ByteSource in) {
    int outer = in.format();
    T value = codec.read(in.inFormat(format));
    in.inFormat(outer);
    return value;
  }
}
