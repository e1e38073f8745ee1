# Build from the repository root:
#   docker build -f deploy/Dockerfile -t tierstore .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG VERSION=dev
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.version=$VERSION" -o /tierstore ./cmd/tierstore

# The binary is static, and as root it mounts without fusermount3.
FROM scratch
COPY --from=build /tierstore /usr/local/bin/tierstore
ENTRYPOINT ["/usr/local/bin/tierstore"]
