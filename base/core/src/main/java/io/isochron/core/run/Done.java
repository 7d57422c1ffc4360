package io.isochron.core.run;

/** The result of work that has nothing to return. Unlike {@code Void}, it is not null. */
public enum Done {
  DONE
}
