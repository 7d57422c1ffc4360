# Keeping a copy of a cluster out of the original's cold store

## The problem

A cluster was copied with `cp -a`, with its cold store named by an absolute path. `DROP TABLE ... PURGE` in the copy deleted the
original's history. File names carry the cluster's id, and a copy has that too.

## Options

| Option | Verdict |
| --- | --- |
| A mark in the store that names the latest delta, which a cluster looks for in its own history | Needs no change to the catalog. But an idle or stopped original leaves a mark that the copy also has in its history, and that is the usual case |
| A token on each engine node's disk | A wiped or restored disk is routine, and would lock the real cluster out |
| Random marks, recorded in the catalog and renewed each minute | Tells a snapshot of running machines from the original. A stopped cluster that was copied still knows the last mark |
| Those, and the inode of each node's data folder | Chosen. After a start only a node whose folder is the recorded one may renew, and it vouches for new nodes |
| Nobody deletes once two lines have been seen | Safer for the copy, but a forgotten test copy would stop the original's purges for ever |

A birth time would be better than an inode, but Java gives the time of the last change where there is none, as over NFS. The device
number changes between boots.

Marks are ordered by catalog index, so a node that writes an old one late does no harm, and no compare-and-set is needed in the store.
The first design kept only the last two tokens and finished the pending one; a node with an empty mount could then run the catalog
ahead of the real store.

The copy may not add files either, since the owner would delete them as strays.

## What went wrong

The first version asked the store for its identity once for each of 64 remembered marks. The simulation, whose store is slow, then
failed a seed: a move took longer than the five seconds after which the final check gives moves up.

## What it cannot do

Snapshots of stopped machines are identical to those machines, so whichever start first own the store. [PostgreSQL and Valkey](bugs/11-copied-cluster-shares-server.md)
have a guard of their own.

## The owner locked itself out

Seed 1022644 of the simulation ended with a cold file that nobody would delete. Only a node whose folder has made a mark
before may vouch for a restarted cluster. There, the one such node was removed, and the others had restarted before making a mark of their
own, so they waited for it for ever and took their own store for another cluster's. If no member has a recorded folder,
any may now renew the mark. The seed passes with that change and nothing else. `ArchivingTest` now plays the same story, and fails without it. If the only such node is wiped and not
removed, the manual's way out is still needed.
