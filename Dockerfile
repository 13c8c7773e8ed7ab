# Not yet built or run with a Docker engine. The binary is the static one that packaging/build makes.
#
#   docker build -t changewatch .
#   docker run --rm changewatch demo --exit
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=v0.0.0+docker
RUN CGO_ENABLED=0 GOOS=linux GOARCH=$TARGETARCH go build -trimpath -o /out/usr/bin/changewatch \
	-ldflags "-s -w -X changewatch.dev/changewatch/internal/server.release=$VERSION" ./cmd/changewatch \
	&& mkdir /data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /out/usr/bin/changewatch /usr/bin/changewatch
COPY --from=build --chown=65532:65532 /data /data
ENV CHANGEWATCH_DATA=/data
VOLUME /data
EXPOSE 7400
ENTRYPOINT ["/usr/bin/changewatch"]
CMD ["server"]
