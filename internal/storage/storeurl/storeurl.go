// Package storeurl parses the location of a store. Clients import it, so it must not import the S3 SDK.
package storeurl

import (
	"errors"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const (
	s3Scheme          = "s3"
	endpointParameter = "endpoint"
	regionParameter   = "region"
	nameCharacters    = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
)

// S3 is a parsed s3://BUCKET/KEY?endpoint=URL&region=NAME. Key has no slash at either end.
type S3 struct{ Bucket, Key, Endpoint, Region string }

// IsRemote reports whether location is a URL, valid or not, and not a path.
func IsRemote(location string) bool { return strings.Contains(location, "://") }

// GetAccessHint returns what an operator does if location leads to another store than the expected one.
func GetAccessHint(location string) string {
	if IsRemote(location) {
		return "check its endpoint, bucket and prefix"
	}
	return "mount its volume"
}

// ParseS3 returns errors that omit text, which may contain a secret.
func ParseS3(text string) (S3, error) {
	parsed, err := url.Parse(text)
	if strings.Contains(text, "@") {
		return S3{}, errors.New("the URL contains @; pass credentials in the environment")
	}
	if err != nil || parsed.Scheme != s3Scheme || parsed.Fragment != "" || parsed.Host == "" ||
		strings.Trim(parsed.Host, nameCharacters) != "" {
		return S3{}, errors.New("the URL is invalid, expected s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	isQueryValid := err == nil
	for name, values := range query {
		isQueryValid = isQueryValid && (name == endpointParameter || name == regionParameter) &&
			len(values) == 1 && values[0] != ""
	}
	location := S3{
		Bucket: parsed.Host, Key: strings.Trim(parsed.Path, "/"),
		Endpoint: strings.TrimSuffix(query.Get(endpointParameter), "/"), Region: query.Get(regionParameter),
	}
	isAmbiguous := func(segment string) bool { return segment == "" || segment == "." || segment == ".." }
	switch {
	case !isQueryValid:
		return S3{}, errors.New("the URL's parameters are invalid, expected at most one endpoint and region")
	case location.Key != "" && slices.ContainsFunc(strings.Split(location.Key, "/"), isAmbiguous):
		return S3{}, errors.New(`the URL's path has a segment that is empty, "." or ".."`)
	case query.Has(endpointParameter) && !IsValidEndpoint(location.Endpoint):
		return S3{}, errors.New("the URL's endpoint is invalid, expected http[s]://HOST[:PORT]")
	case strings.Trim(location.Region, nameCharacters) != "":
		return S3{}, errors.New("the URL's region is invalid, expected a name such as eu-west-1")
	}
	return location, nil
}

// IsValidEndpoint reports whether text is http[s]://HOST[:PORT].
func IsValidEndpoint(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Hostname() != "" && (text == "http://"+parsed.Host || text == "https://"+parsed.Host)
}

// String returns the normalized URL.
func (l S3) String() string {
	var parameters []string
	if l.Endpoint != "" {
		parameters = append(parameters, endpointParameter+"="+l.Endpoint)
	}
	if l.Region != "" {
		parameters = append(parameters, regionParameter+"="+l.Region)
	}
	return (&url.URL{Scheme: s3Scheme, Host: l.Bucket, Path: l.Key, RawQuery: strings.Join(parameters, "&")}).String()
}

// GetKeyPrefix returns the start of the keys in the store at l.
func (l S3) GetKeyPrefix() string { return strings.TrimPrefix(l.Key+"/", "/") }

// Normalize returns the form in which the catalog records location: an absolute path, or a normalized URL.
func Normalize(location string) (string, error) {
	if !IsRemote(location) {
		return filepath.Abs(location)
	}
	parsed, err := ParseS3(location)
	return parsed.String(), err
}

// Join returns the path or URL of name in the store at location.
func Join(location, name string) string {
	if !IsRemote(location) {
		return filepath.Join(location, name)
	}
	parsed, err := ParseS3(location)
	if err != nil {
		return location // Each use of it returns err.
	}
	parsed.Key = parsed.GetKeyPrefix() + name
	return parsed.String()
}

// Split returns the store and the name of the object at an S3 URL.
func Split(objectURL string) (storeURL, name string, _ error) {
	location, err := ParseS3(objectURL)
	if err != nil {
		return "", "", err
	}
	if withoutQuery, _, _ := strings.Cut(objectURL, "?"); location.Key == "" || strings.HasSuffix(withoutQuery, "/") {
		return "", "", ErrNoObjectName
	}
	prefix, name := path.Split(location.Key)
	location.Key = strings.TrimSuffix(prefix, "/")
	return location.String(), name, nil
}

// ErrNoObjectName is the error of Split for the URL of a bucket, or one that ends with a slash.
var ErrNoObjectName = errors.New("the URL has no object name, expected s3://BUCKET/NAME")
