# 6200: S3 responses that look like a success (FLD5)

**Found by** a model-run test with a proxy in front of SeaweedFS. `backup s3://...` exited with 0 and stored nothing after a maintenance page with status 200, or a
`CompleteMultipartUpload` response that ended after the XML declaration.

**Cause.** The SDK takes any status 200 for a success, and the outputs were discarded. Reading the other calls against the API's documentation showed the same mistake three more times:
a `HEAD` counted a page as an existing object, so `restore`, `archive import` and the markers skipped their upload; a `GET` returned the page as content, which a copy stored and a reader called corrupt;
a `DELETE` counted as done.

**Fix.** Each result needs evidence that only the S3 server can give. A `PUT` needs the content's MD5 as its ETag, and otherwise, like each multipart upload, a `HEAD` with the upload's nonce.
A `GET` or `HEAD` needs a nonce, or a listing with that key and size. A `DELETE` needs status 204, or a `HEAD` without the object.

**Rejected.** Requiring any ETag: a web server gives its static page one.

**Test.** `TestS3Store/pages` and `/copied`. **Cost.** One more request per multipart upload, per upload to a bucket with KMS encryption, and per read of an object that was copied without its metadata.
