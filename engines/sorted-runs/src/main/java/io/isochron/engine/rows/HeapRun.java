package io.isochron.engine.rows;

import io.isochron.core.bytes.ByteSink;
import io.isochron.core.disk.BlockRef;
import io.isochron.engine.rows.packing.PackedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A run of small deltas, which stays on the heap until a checkpoint. */
final class HeapRun extends Run {
  private static final int OBJECT_BYTES = 512;

  private final byte[] pages;
  private final List<Section> sections;
  private final RunMemory memory;
  final long heapBytes;

  private HeapRun(Footer footer, byte[] pages, List<Section> sections, RunMemory memory) {
    super(footer);
    this.pages = pages;
    this.sections = sections;
    this.memory = memory;
    long bytes = (long) OBJECT_BYTES + pages.length;
    for (Section section : sections) {
      bytes += section.memoryBytes();
    }
    heapBytes = bytes;
    memory.countHeapRuns(heapBytes);
  }

  static HeapRun write(RunMemory memory, Paging paging, Consumer<Consumer<PackedRows>> content) {
    ByteSink pages = new ByteSink(0);
    List<Section> sections = new ArrayList<>(1);
    RunWriter writer =
        new RunWriter(
            new RunWriter.Sink() {
              @Override
              public BlockRef addPage(byte[] rows, int from, int length) {
                pages.write(rows, from, length);
                return new BlockRef(pages.size() - length, length);
              }

              @Override
              public BlockRef addSection(Section section) {
                sections.add(section);
                return new BlockRef(0, 0);
              }
            },
            paging);
    content.accept(writer::add);
    return new HeapRun(writer.finish(), pages.toArray(), sections, memory);
  }

  @Override
  protected Section section(int index, boolean worthKeeping) {
    return sections.get(index);
  }

  @Override
  protected void read(BlockRef first, BlockRef last, byte[] into) {
    int from = (int) first.position();
    System.arraycopy(pages, from, into, LEAD_BYTES, (int) last.position() + last.length() - from);
  }

  @Override
  protected void free() {
    memory.countHeapRuns(-heapBytes);
  }
}
