package io.isochron.core.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.isochron.core.run.Linux;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.util.stream.IntStream;

/**
 * Tells failures apart by their error numbers. Java gives only the C library's words for a number,
 * in the user's language, so the library is asked what its words are.
 */
public final class SystemErrors {
  private static final int EIO = 5;
  private static final int EBADF = 9;
  private static final int EINVAL = 22;
  private static final int ENOTSUP = Linux.IS_RUNNING ? 95 : 45;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = Linux.IS_RUNNING ? 122 : 69;

  /** How Linux's file systems report a failed checksum and a corrupt structure. */
  private static final int[] CORRUPTION = Linux.IS_RUNNING ? new int[] {74, 117} : new int[0];

  private static final MethodHandle STRERROR =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("strerror"),
              FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private SystemErrors() {}

  public static boolean isLackOfSpace(IOException failure) {
    return isAmong(failure, ENOSPC, EDQUOT);
  }

  /** Whether a folder's fsync failed only because its file system has no such thing. */
  static boolean isUnsupportedSync(IOException failure) {
    return isAmong(failure, EINVAL, EBADF, ENOTSUP);
  }

  /** Whether the fault lies in the file, and not in the process, as a lack of descriptors does. */
  static boolean isUnreadableFile(IOException failure) {
    return failure instanceof AccessDeniedException
        || isAmong(failure, EIO)
        || isAmong(failure, CORRUPTION);
  }

  private static boolean isAmong(IOException failure, int... numbers) {
    String message = String.valueOf(failure.getMessage());
    return IntStream.of(numbers).mapToObj(SystemErrors::words).anyMatch(message::endsWith);
  }

  private static String words(int number) {
    MemorySegment text;
    try {
      text = ((MemorySegment) STRERROR.invokeExact(number)).reinterpret(Integer.MAX_VALUE);
    } catch (Throwable e) {
      throw new LinkageError("cannot call the C library", e);
    }
    long length = 0;
    while (text.get(JAVA_BYTE, length) != 0) {
      length++;
    }
    return new String(
        text.asSlice(0, length).toArray(JAVA_BYTE),
        Charset.forName(System.getProperty("sun.jnu.encoding")));
  }
}
