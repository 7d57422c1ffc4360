package io.isochron.pgwire;

import io.isochron.core.error.IsochronException;
import io.isochron.core.error.SqlState;
import io.isochron.core.run.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One connection's prepared statements and portals. The empty name may be used over and over. */
final class Namespace {
  private static final int MAX_STATEMENTS = 10_000;
  private static final int MAX_PORTALS = 1_000;

  private final Scheduler scheduler;
  private final Map<String, ParsedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  Namespace(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Checks that a statement can be given this name. */
  void makeRoomForStatement(String name) {
    if (name.isEmpty()) {
      closeStatement(name);
    } else if (statements.containsKey(name)) {
      throw SqlState.DUPLICATE_STATEMENT.error(
          "prepared statement \"" + name + "\" already exists");
    } else if (statements.size() >= MAX_STATEMENTS) {
      throw tooMany(MAX_STATEMENTS, "prepared statements");
    }
  }

  void addStatement(String name, ParsedStatement statement) {
    statements.put(name, statement);
  }

  ParsedStatement statement(String name) {
    ParsedStatement statement = statements.get(name);
    if (statement == null) {
      throw SqlState.UNKNOWN_STATEMENT.error("prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void closeStatement(String name) {
    ParsedStatement statement = statements.remove(name);
    if (statement != null) {
      statement.memory().close();
    }
  }

  void closeStatements() {
    statements.values().forEach(statement -> statement.memory().close());
    statements.clear();
  }

  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portals.containsKey(name)) {
      throw SqlState.DUPLICATE_PORTAL.error("portal \"" + name + "\" already exists");
    } else if (portals.size() >= MAX_PORTALS) {
      throw tooMany(MAX_PORTALS, "portals");
    }
    portals.put(name, portal);
  }

  Portal portal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw SqlState.UNKNOWN_PORTAL.error("portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      close(portal);
    }
  }

  void closePortals() {
    portals.values().forEach(this::close);
    portals.clear();
  }

  /** Closes those that were made or started under a savepoint, or under a later one. */
  void closePortalsSince(long savepoint) {
    List.copyOf(portals.keySet()).stream()
        .filter(name -> portal(name).savepoint >= savepoint)
        .forEach(this::closePortal);
  }

  private void close(Portal portal) {
    if (portal.blocks()) {
      scheduler.start(portal::close);
    } else {
      portal.close();
    }
  }

  private static IsochronException tooMany(int limit, String what) {
    return SqlState.LIMIT_EXCEEDED.error(
        "a connection may have at most " + limit + " " + what + "; close some first");
  }
}
