# 10123: A prune erases the versions of a bucket

**Problem.** A deletion in a versioned bucket only adds a delete marker. A prune freed no space and erased no customer's data, and reported success. The parts of merged objects stayed too.

| Option | Against |
| --- | --- |
| Document a lifecycle rule | The default stays wrong, and silent. |
| `DeleteObject` erases, and fails if it cannot | A prune under Object Lock would stop at its first object. Nothing would erase what earlier prunes have left. |
| Only a sweep after each prune | A light load leaves two parts per second, so one sweep would delete hundreds of thousands of versions. |
| **`DeleteObject` erases if it may, and a sweep after each prune reports** | In a versioned bucket a deletion takes four requests. |

**Decision.** The last. The sweep takes only noncurrent versions of the history's files and checkpoints before the start marker, so a kept object that someone has deleted by mistake stays recoverable.
It removes a delete marker only after the versions below it. The retention does one page per second, also after a start, and repeats a refused one after each listing.
If the listing of versions is refused, the version ID of the start marker tells whether the bucket has any, so an unversioned bucket needs no new permission.

**Wrong guess.** I trusted `IsLatest`. SeaweedFS 4.18 sets it for an object from before the versioning, and for its delete marker too. The first version therefore removed only the marker, which brought
the object back. The test found that.

**Not tested.** AWS itself, and real Object Lock: a proxy refuses the requests in its place.
