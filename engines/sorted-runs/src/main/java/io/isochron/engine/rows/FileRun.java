package io.isochron.engine.rows;

import io.isochron.core.disk.BlockReader;
import io.isochron.core.disk.BlockRef;
import io.isochron.core.disk.BlockWriter;
import java.util.Arrays;

/** A run in a file, whose sections pass through the engine's cache. */
final class FileRun extends Run {
  final long number;
  private final BlockReader reader;
  private final RunMemory memory;
  private final RunMemory.Slot[] sections;

  /** Takes over the reader. */
  FileRun(long number, BlockReader reader, Footer footer, RunMemory memory) {
    super(footer);
    this.number = number;
    this.reader = reader;
    this.memory = memory;
    sections = new RunMemory.Slot[footer().sections().size()];
    Arrays.setAll(sections, _ -> new RunMemory.Slot());
  }

  static RunWriter.Sink sink(BlockWriter file) {
    return new RunWriter.Sink() {
      @Override
      public BlockRef addPage(byte[] rows, int from, int length) {
        return file.append(rows, from, length);
      }

      @Override
      public BlockRef addSection(Section section) {
        return file.append(Section.CODEC, section);
      }
    };
  }

  @Override
  protected Section section(int index, boolean worthKeeping) {
    Section section = sections[index].get();
    if (section == null) {
      section = Section.CODEC.read(reader.read(footer().sections().block(index)));
      if (worthKeeping) {
        memory.keep(sections[index], section);
      }
    }
    return section;
  }

  @Override
  protected void read(BlockRef first, BlockRef last, byte[] into) {
    reader.readAdjacent(first, last, into);
  }

  @Override
  protected void free() {
    memory.forget(sections);
    reader.close();
  }
}
