// Exercises the AWS SDK for JavaScript with its default settings and its paginators, in the current directory.
const assert = require("node:assert/strict");
const fs = require("node:fs");
const sdk = require("@aws-sdk/client-s3");

const Bucket = "javascript";
const s3 = new sdk.S3({ endpoint: process.env.AWS_ENDPOINT_URL });

// Returns the property `name` of each entry of `list`, from pages of one entry.
async function collectPages(paginate, input, list, name) {
  const maxPageCount = 20;
  const values = [];
  let pageCount = 0;
  for await (const page of paginate({ client: s3, pageSize: 1 }, input)) {
    assert.ok(++pageCount <= maxPageCount, `${list} has more than ${maxPageCount} pages`);
    values.push(...(page[list] ?? []).map((entry) => entry[name]));
  }
  return values;
}

async function requireContent(Key, expected) {
  const { Body } = await s3.getObject({ Bucket, Key });
  assert.ok(expected.equals(await Body.transformToByteArray()), `key ${Key} has other content`);
}

async function main() {
  const large = fs.readFileSync("tree/large");
  await s3.createBucket({ Bucket });
  await s3.putObject({ Bucket, Key: "a b+ü/streamed", Body: fs.createReadStream("tree/large") });
  await s3.copyObject({ Bucket, Key: "copy", CopySource: `${Bucket}/${encodeURIComponent("a b+ü/streamed")}` });
  await requireContent("copy", large);

  const partSize = 6 << 20;
  const upload = { Bucket, Key: "parts" };
  upload.UploadId = (await s3.createMultipartUpload(upload)).UploadId;
  const Parts = [];
  for (const PartNumber of [1, 2, 3]) {
    const { ETag } = await s3.uploadPart({ ...upload, PartNumber, Body: large.subarray((PartNumber - 1) * partSize, PartNumber * partSize) });
    Parts.push({ PartNumber, ETag });
  }
  assert.deepEqual(await collectPages(sdk.paginateListParts, { ...upload }, "Parts", "PartNumber"), [1, 2, 3]);
  await s3.completeMultipartUpload({ ...upload, MultipartUpload: { Parts } });
  await requireContent("parts", large);

  const keys = await collectPages(sdk.paginateListObjectsV2, { Bucket }, "Contents", "Key");
  assert.deepEqual(keys, ["a b+ü/streamed", "copy", "parts"]);
  assert.deepEqual(await collectPages(sdk.paginateListObjectsV2, { Bucket, Delimiter: "/" }, "CommonPrefixes", "Prefix"), ["a b+ü/"]);
  assert.ok((await collectPages(sdk.paginateListBuckets, {}, "Buckets", "Name")).includes(Bucket));
  await s3.deleteObjects({ Bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } });
  await s3.deleteBucket({ Bucket });
}

main();
