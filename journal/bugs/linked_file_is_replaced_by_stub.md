# A stub replaced a file that is a link into a share

**Found by** a model, as tester.

**How it showed.** A source's file was a link into a share. With the share away, an export wrote a stub into the mount point. `sync` stored it and succeeded, leaving 3 rows for 1,001. 0.4.0 does so too.

**Cause.** A file remembered only the mount point of its folder.

**Fix.** A file that is a link to another mount remembers that mount point. If the link later leads below the same path, and that is a plain folder, the link's folder is treated as [a former mount point](../bare-folders.md). It goes by the whole path: by its last name alone, a link that is pointed into a plain folder of that name on another share would be refused.

**Test.** `MountPointsIT.soMayOneFile`, which failed before. `aLinkMayBePointedAtAnotherDayOrShare` guards the sound uses.

**Cost.** One more look at each file that is stored or compared, and at each such link in every listing. That has not been timed. With `--delete`, the link's whole folder is held back, or the whole source if the link is at its top.

**Limits**, from reading. A file has room for one mount point, so a share that holds nothing but links to other mounts isn't known as one. A link that was stored earlier is protected only once it is stored or compared again. A link whose name is spelt otherwise in the store, in its accents, is taken for a plain file.
