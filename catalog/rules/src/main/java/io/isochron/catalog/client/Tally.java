package io.isochron.catalog.client;

import static java.util.Objects.requireNonNull;

import io.isochron.catalog.wire.ProbeReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The answers to one probe, and the two ways in which they can prove a state fresh. {@code
 * docs/internals/latest-delta.md} argues each. One thread at a time.
 */
final class Tally {
  private final List<ProbeReply> answers = new ArrayList<>();

  void add(ProbeReply answer) {
    answers.add(answer);
  }

  List<ProbeReply> answers() {
    return answers;
  }

  /** A leader that nobody can have replaced, since a majority of its voters knows no later term. */
  @Nullable ProbeReply confirmedLeader() {
    for (ProbeReply leader : answers) {
      if (leader.lead() != null
          && agree(leader.lead().voters(), it -> it.term() <= leader.term())) {
        return leader;
      }
    }
    return null;
  }

  /**
   * The positions among the answers of the first few that a confirmed leader needs, itself first,
   * beside the members whose word can be had without asking.
   */
  List<Integer> supporters(ProbeReply leader, Set<String> unasked) {
    ProbeReply.Electorate voters = requireNonNull(leader.lead()).voters();
    List<Integer> chosen = new ArrayList<>();
    Set<String> agreeing = new HashSet<>(unasked);
    if (agreeing.add(leader.member())) {
      chosen.add(answers.indexOf(leader));
    }
    for (int i = 0; !voters.carries(agreeing::contains); i++) {
      if (answers.get(i).term() <= leader.term() && agreeing.add(answers.get(i).member())) {
        chosen.add(i);
      }
    }
    return chosen;
  }

  /**
   * Whether nothing can have committed after the index that the probe named, since a majority of
   * the voters at that index holds nothing later.
   */
  boolean isQuiet(ProbeReply.Electorate voters) {
    return agree(voters, ProbeReply::quiet);
  }

  private boolean agree(ProbeReply.Electorate voters, Predicate<ProbeReply> agrees) {
    return voters.carries(
        voter -> {
          for (ProbeReply answer : answers) {
            if (answer.member().equals(voter) && agrees.test(answer)) {
              return true;
            }
          }
          return false;
        });
  }
}
