package io.isochron.pgwire;

import io.isochron.core.error.SqlState;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** The sessions of one server: how many there may be, and the secret keys that cancel them. */
final class Roster {
  private final int maxSessions;
  private final Semaphore seats;
  private final Map<Long, Session> sessions = new ConcurrentHashMap<>();

  private final SecureRandom random = new SecureRandom();

  Roster(int maxSessions) {
    this.maxSessions = maxSessions;
    seats = new Semaphore(maxSessions);
  }

  SecureRandom random() {
    return random;
  }

  /** Counts a connection as a session until it closes. */
  void takeSeat(Channel channel) {
    if (!seats.tryAcquire()) {
      throw SqlState.TOO_MANY_CONNECTIONS.error(
          "sorry, too many clients already; this server takes " + maxSessions);
    }
    channel.closeFuture().addListener(_ -> seats.release());
  }

  /** Returns the key that cancels a session: its process id, and then its secret. */
  long register(Channel channel, Conversation conversation) {
    long processId = conversation.processId();
    long key = processId << 32 | Integer.toUnsignedLong(random.nextInt());
    sessions.put(key, conversation.session());
    channel.closeFuture().addListener(_ -> sessions.remove(key));
    return key;
  }

  void cancel(long key) {
    Session session = sessions.get(key);
    if (session != null) {
      session.cancel();
    }
  }
}
