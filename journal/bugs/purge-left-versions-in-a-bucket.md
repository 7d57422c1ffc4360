# `PURGE` left every file in a versioned bucket, and an error passed for an empty listing

Found by reading the code beside the documents of S3, Netty and the JDK, and reproduced on MinIO and scripted servers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A purged table's rows could be read back from the bucket | A DELETE without a version only adds a marker | `S3Deletion` lists a file's versions and deletes each, the visible one last |
| A good backup "held no finished backup" | A 200 with an `<Error>` body had no `<Contents>` | A page must have the right root, and say that it is the last or lead to another. Else it is asked for again |
| A good backup was called damaged | The client library drops a body that ends by closing the connection | The body is read here, and compared with `Content-Range` |
| A failed write could go unnoticed | An error from closing an idle file went to the thread that needed its descriptor | It is kept for the writer's next append, sync or close |
| A statement over 64 MB lost its connection, and the error with it | The socket was closed with input unread, which resets it | The message is read and dropped, and only the statement fails |

**Why not delete first, and clean up if the reply shows a marker?** It would save a request in other buckets. But the sweeper finds its
work by listing, so a crash after the marker would hide the file from it for good. For the same reason the sweeper never hides a file
that it may not destroy. Ownership marks and a backup's own notes are hidden in that case, since Object Lock must not stop them.

**Why a 307 is not followed.** It would send rows and a signature to a host that the operator did not name. It is waited out, and one that names
another region ends with that advice.

**A wrong guess.** Replacing the receive allocator of a connection between nodes was thought to cut its reads per wake-up from 16 to 1. Netty
keeps the handle of the first read, which the handshake has made by then, so the replacement did nothing. Every figure so far was
measured with the default, and the dead code is gone.

**Roots of file systems** all have one inode, so a store copied between two was taken for the original. A file system's id and a time of birth
differ between the machines that share a mount, so `CopyWitness` uses the inode of a folder inside. Two fresh file systems can give that
folder the same inode too; the copy is then refused as before, with the way out.

**Tests.** `ColdStoreTest`, `S3TroubleTest`, `LocalDiskTest`, `ProtocolTest`, `HttpServerTest` and `DestinationTest`.
