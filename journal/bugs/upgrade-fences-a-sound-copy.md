# `cluster upgrade` could fence a sound copy

`RollingUpgradeTest` found it, by failing once on a busy machine. In the moment of the upgrade the scrub said that the analytic copy disagreed with the other three, and had it rebuilt.

The scrub compares digests byte for byte, and each began with the format that its node wrote. Nodes hear of an upgrade one after another, so equal copies gave unequal bytes.
The digest is now always in the oldest format that is written, as the previous release has it.

Test: `ScrubDigestFormatTest`.
