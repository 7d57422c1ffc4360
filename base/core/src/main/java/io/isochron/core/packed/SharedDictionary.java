package io.isochron.core.packed;

import io.isochron.core.batch.BytesVector;
import io.isochron.core.batch.KeySort;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dictionaries that a merge's inputs have for one column, made one. Its first entry is empty,
 * and stands for NULL.
 *
 * @param codes for each entry of each input in turn, its code here
 * @param starts where each input's entries begin in {@code codes}
 */
record SharedDictionary(BytesVector entries, int longest, int[] codes, int[] starts) {
  /** Null unless every input that has a value in the column keeps a dictionary for it. */
  static @Nullable SharedDictionary of(List<MergePart> parts, int column) {
    if (!parts.stream()
        .map(part -> part.columns[column])
        .allMatch(it -> it.dictionary() != null || it.presence().present() == 0)) {
      return null;
    }
    BytesVector all = new BytesVector(0);
    int[] starts = new int[parts.size()];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = all.size();
      DictionaryStrings strings = parts.get(i).columns[column].dictionary();
      if (strings != null) {
        strings.unpackEntries(all);
      }
    }
    BytesVector entries = new BytesVector(0);
    entries.appendRoom(0);
    int[] codes = new int[all.size()];
    int longest = 0;
    for (int entry : KeySort.order(all)) {
      if (entries.size() == 1 || all.compare(entry, entries, entries.size() - 1) != 0) {
        entries.append(all, entry);
        longest = Math.max(longest, all.length(entry));
      }
      codes[entry] = entries.size() - 1;
    }
    return new SharedDictionary(entries, longest, codes, starts);
  }
}
