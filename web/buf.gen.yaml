version: v2
clean: true
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: gen
    opt: target=ts
