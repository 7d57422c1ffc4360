package io.isochron.engine.valkey;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import redis.clients.jedis.CommandArguments;

/**
 * One try at an apply, as a chain of steps. The server takes each only straight after the one
 * before, so a chain that it has lost any part of never reaches its last step, which moves the
 * mark.
 */
final class Steps {
  private static final SecureRandom NAMES = new SecureRandom();

  private final Script script;
  private final long applied;
  private final String name = Long.toHexString(NAMES.nextLong());
  private final List<CommandArguments> unsent = new ArrayList<>();
  private String last;
  private long count;

  /** A chain that follows on from a step. */
  Steps(Script script, long applied, String last) {
    this.script = script;
    this.applied = applied;
    this.last = last;
  }

  /** Sends what came before in one pipeline, and keeps these for the next. */
  void add(List<byte[]> members) {
    send();
    for (int from = 0; from < members.size(); from += Script.MOST_MEMBERS) {
      CommandArguments step = step("add", applied, name + "." + count++);
      members
          .subList(from, Math.min(members.size(), from + Script.MOST_MEMBERS))
          .forEach(member -> step.add(0).add(member));
    }
  }

  /** Removes members that an earlier try left, and ends that try if it is still running. */
  void undo(List<byte[]> members) {
    step("undo", applied, name + "." + count++).addObjects(members);
    send();
  }

  void finish(long delta, String signature) {
    step("add", delta, Script.AT_REST + signature);
    send();
  }

  private CommandArguments step(String request, long thenApplied, String next) {
    CommandArguments step = script.request(request).addObjects(applied, last, thenApplied, next);
    unsent.add(step);
    last = next;
    return step;
  }

  private void send() {
    if (!unsent.isEmpty()) {
      script.connections().pipeline(unsent);
      unsent.clear();
    }
  }
}
