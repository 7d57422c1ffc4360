package io.isochron.loader.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.isochron.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Names the files that would otherwise be taken for CSV in the wrong encoding. */
final class OtherFormats {
  /** As far as a tar archive's mark. */
  static final int START_BYTES = 265;

  private OtherFormats() {}

  /** Refuses a file whose content, once decompressed, begins with these bytes and is not CSV. */
  static void refuse(String name, byte[] start) {
    String problem = problem(new String(start, ISO_8859_1));
    if (problem != null) {
      throw SqlState.NOT_SUPPORTED.error(name + " is " + problem);
    }
  }

  private static @Nullable String problem(String start) {
    if (start.startsWith("PK\3\4") || start.startsWith("\320\317\21\340")) {
      return "a zip archive or a workbook; unpack it, or save it as CSV";
    } else if (start.startsWith("ustar\0", 257) || start.startsWith("ustar  \0", 257)) {
      return "a tar archive; unpack it, and load its files";
    } else if (start.startsWith("7z\274\257") || start.startsWith("Rar!\32")) {
      return "a 7z or RAR archive; unpack it, and load its files";
    } else if (start.startsWith("BZh")
        && (start.startsWith("1AY&SY", 4) || start.startsWith("\27rE8P", 4))) {
      return compressedWith("bzip2");
    } else if (start.startsWith("\3757zXZ\0")) {
      return compressedWith("xz");
    } else if (start.startsWith("\4\"M\30")) {
      return compressedWith("lz4");
    } else if (start.startsWith("\37\213") || start.startsWith("(\265/\375")) {
      return "compressed twice; decompress it once";
    } else if (start.startsWith("PAR1\25")) {
      return "a Parquet file that was compressed as a whole; decompress it";
    } else if (start.startsWith("PARE") && start.indexOf(0) > 0) {
      return "an encrypted Parquet file; write it without encryption";
    } else if (start.startsWith("Obj\1")
        || start.startsWith("ARROW1\0")
        || start.startsWith("ORC") && start.indexOf(0) > 0) {
      return "an Avro, Arrow or ORC file; write it as Parquet or CSV";
    }
    return null;
  }

  private static String compressedWith(String program) {
    return "compressed with %1$s; load the output of `%1$s -dc` as -, or use gzip or zstd"
        .formatted(program);
  }
}
