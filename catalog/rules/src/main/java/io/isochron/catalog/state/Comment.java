package io.isochron.catalog.state;

/**
 * What COMMENT ON has said of a {@link Securable}, or of a part of one.
 *
 * @param name the part's; empty for the whole
 */
public record Comment(Part part, String name, String text) {
  /** What a comment is on. */
  public enum Part {
    WHOLE,
    COLUMN,
    INDEX,
    CONSTRAINT
  }

  public boolean isOn(Part otherPart, String otherName) {
    return part == otherPart && name.equals(otherName);
  }
}
