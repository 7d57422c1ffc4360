package io.isochron.coordinator.history;

/**
 * What one move takes: the versions with {@code after < sys_to <= through}.
 *
 * @param rows about how many they are at most
 */
record Step(long after, long through, long rows) {}
