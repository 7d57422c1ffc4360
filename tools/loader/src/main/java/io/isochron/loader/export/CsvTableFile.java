package io.isochron.loader.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.compress.v3.zstd.ZstdOutputStream;
import io.isochron.client.wire.WireConnection.Field;
import io.isochron.core.bytes.ByteSink;
import io.isochron.pgvalues.CopyOptions;
import io.isochron.pgvalues.CopyWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/**
 * CSV with a header. Each thread compresses its own blocks, since both gzip and zstd read a row of
 * whole streams as one.
 */
final class CsvTableFile implements TableFile {
  private static final int BLOCK_BYTES = 1 << 20;

  private final OutputStream out;
  private final Export.Format format;

  CsvTableFile(OutputStream out, Export.Format format, List<Field> fields, boolean forSpreadsheet) {
    this.out = out;
    this.format = format;
    ByteSink header = new ByteSink();
    if (forSpreadsheet) {
      header.write("\uFEFF".getBytes(UTF_8));
    }
    CopyOptions options =
        CopyOptions.of(Map.of("format", List.of("csv"), "header", List.of("true")));
    new CopyWriter(
            options,
            fields.stream().map(forSpreadsheet ? Spreadsheets::name : Field::name).toList(),
            fields.stream().map(Field::type).toList(),
            ZoneOffset.UTC)
        .begin(header);
    flush(header);
  }

  @Override
  public String copyFormat() {
    return "csv";
  }

  @Override
  public Part newPart() {
    ByteSink block = new ByteSink();
    return new Part() {
      @Override
      public void write(ByteBuffer row) {
        block.write(row.array(), row.arrayOffset() + row.position(), row.remaining());
        if (block.size() >= BLOCK_BYTES) {
          flush(block);
        }
      }

      @Override
      public void finish() {
        if (block.size() > 0) {
          flush(block);
        }
      }
    };
  }

  private void flush(ByteSink block) {
    try {
      ByteArrayOutputStream packed = new ByteArrayOutputStream();
      try (OutputStream packer =
          switch (format) {
            case GZIP -> new GZIPOutputStream(packed);
            case ZSTD -> new ZstdOutputStream(packed);
            default -> packed;
          }) {
        packer.write(block.array(), 0, block.size());
      }
      block.truncate(0);
      synchronized (this) {
        packed.writeTo(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.flush();
  }
}
