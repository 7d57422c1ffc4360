package io.isochron.console.health;

/**
 * Something that is stuck.
 *
 * @param subject what, in words that stay the same for as long as it lasts
 * @param detail why, as far as the node can tell, and the way out
 * @param unready whether the node fails its readiness check meanwhile
 */
public record Trouble(String subject, String detail, boolean unready) {
  public String text() {
    return subject + ": " + detail;
  }
}
