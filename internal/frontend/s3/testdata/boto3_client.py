"""Exercises boto3 with its default settings, in the current directory."""

import filecmp
import os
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

pages = s3.get_paginator("list_objects_v2").paginate(Bucket="boto3", PaginationConfig={"PageSize": 1})
keys = [entry["Key"] for page in pages for entry in page["Contents"]]
assert keys == ["copy", "large", parameters["Key"]], keys
s3.delete_objects(Bucket="boto3", Delete={"Objects": [{"Key": key} for key in keys]})
s3.delete_bucket(Bucket="boto3")
