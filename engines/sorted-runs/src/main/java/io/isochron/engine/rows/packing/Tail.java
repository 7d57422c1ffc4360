package io.isochron.engine.rows.packing;

/**
 * A string that each row is to have after its fields.
 *
 * @param offsets where each string begins in the data, and then where the last one ends
 * @param skipped how many bytes at the start of each are left out
 */
record Tail(byte[] data, int[] offsets, int skipped, Alphabet alphabet) {
  void addSizes(int[] sizes, int rows) {
    for (int row = 0; row < rows; row++) {
      sizes[row] += alphabet.packedBytes(length(row));
    }
  }

  /** Returns the position after the string, and may overwrite {@link Frame#SLACK} bytes more. */
  int write(int row, byte[] out, int at) {
    int length = length(row);
    alphabet.pack(data, offsets[row] + skipped, length, out, at);
    return at + alphabet.packedBytes(length);
  }

  private int length(int row) {
    return offsets[row + 1] - offsets[row] - skipped;
  }
}
