"""Exercises boto3 with its default settings, in the current directory."""

import filecmp
import os
import urllib.error
import urllib.parse
import urllib.request

import boto3

s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
s3.create_bucket(Bucket="boto3")
s3.upload_file("tree/large", "boto3", "large", ExtraArgs={"Metadata": {"origin": "test"}})
assert s3.head_object(Bucket="boto3", Key="large")["Metadata"] == {"origin": "test"}
s3.copy({"Bucket": "boto3", "Key": "large"}, "boto3", "copy")
s3.download_file("boto3", "copy", "downloaded")
assert filecmp.cmp("tree/large", "downloaded", shallow=False)

parameters = {"Bucket": "boto3", "Key": "presigned/a b+ü"}
put_url = s3.generate_presigned_url("put_object", {**parameters, "ContentType": "text/plain"})
urllib.request.urlopen(urllib.request.Request(put_url, b"content", {"Content-Type": "text/plain"}, method="PUT"))
response = urllib.request.urlopen(s3.generate_presigned_url("get_object", {**parameters, "ResponseContentType": "text/x y"}))
assert (response.read(), response.headers["Content-Type"]) == (b"content", "text/x y")


def get_status(method, url, body=None):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": ""}, method=method)).status
    except urllib.error.HTTPError as error:
        return error.code


# A line feed in a presigned value must not let the signature cover another key.
signed_url = s3.generate_presigned_url("get_object", parameters)
expires = urllib.parse.parse_qs(signed_url.partition("?")[2])["Expires"][0]
signed_url = s3.generate_presigned_url("get_object", {"Bucket": "boto3", "Key": "a", "ResponseContentDisposition": f"x\n{expires}\n/boto3/copy"})
query = dict(urllib.parse.parse_qsl(signed_url.partition("?")[2]))
del query["response-content-disposition"]
query.update({"content-type": f"\n{query['Expires']}\n/boto3/a?response-content-disposition=x", "Expires": expires})
assert get_status("GET", f"{s3.meta.endpoint_url}/boto3/copy?{urllib.parse.urlencode(query)}") == 403

signed_url = s3.generate_presigned_url("put_object", {**parameters, "Metadata": {"verified": "no"}})
assert get_status("PUT", signed_url, b"content") == 200
assert get_status("PUT", signed_url + "&x-amz-meta-ver%C4%B0fied=yes", b"content") == 403

signed_url = s3.generate_presigned_url("get_object", {
    **parameters, "ResponseContentDisposition": "attachment; filename=Q&A ü.txt", "ResponseContentType": "text/plain"})
assert get_status("GET", signed_url) == 200
assert get_status("GET", signed_url.replace("&response-content-type=", "%26response-content-type%3D")) == 403
assert get_status("GET", signed_url.replace("disposition=", "disposition%3D").replace("filename%3D", "filename=")) == 403

pages = s3.get_paginator("list_objects_v2").paginate(Bucket="boto3", PaginationConfig={"PageSize": 1})
keys = [entry["Key"] for page in pages for entry in page["Contents"]]
assert keys == ["copy", "large", parameters["Key"]], keys


def collect_pages(operation, entries, name, **arguments):
    """Returns the member name of each entry, from pages of one entry."""
    pages = s3.get_paginator(operation).paginate(Bucket="boto3", PaginationConfig={"PageSize": 1}, **arguments)
    return [entry[name] for page in pages for entry in page.get(entries, [])]


assert collect_pages("list_objects", "Contents", "Key") == keys
assert collect_pages("list_objects", "CommonPrefixes", "Prefix", Delimiter="/") == ["presigned/"]
assert collect_pages("list_object_versions", "Versions", "Key") == keys
upload_ids = [s3.create_multipart_upload(Bucket="boto3", Key=key)["UploadId"] for key in ("a", "a", "b")]
assert collect_pages("list_multipart_uploads", "Uploads", "UploadId") == upload_ids
for number in (1, 3):
    s3.upload_part(Bucket="boto3", Key="a", UploadId=upload_ids[0], PartNumber=number, Body=b"part")
assert collect_pages("list_parts", "Parts", "PartNumber", Key="a", UploadId=upload_ids[0]) == [1, 3]
s3.delete_objects(Bucket="boto3", Delete={"Objects": [{"Key": key} for key in keys]})
s3.delete_bucket(Bucket="boto3")
